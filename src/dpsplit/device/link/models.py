"""The approved model that a device detects with, and the possibly unapproved one that it trains from."""

import asyncio
import functools
import hashlib
import logging
import math
import random
import threading
import time
import weakref
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import TypeVar

from dpsplit.common.errors import DpsplitError, InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.detector.model import FORMAT_VERSION, Model, load_initial_model, parse_model
from dpsplit.detector.model_delta import apply_delta
from dpsplit.device.events import ModelActivated, ModelFileWritten
from dpsplit.device.link.edge_link import EdgeLink
from dpsplit.device.problem_log import ProblemLog
from dpsplit.protocol import messages
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.model_download import ModelDownload
from dpsplit.protocol.signatures import Signed, verify_statement
from dpsplit.rounds.clients.approval_policy import check_approval
from dpsplit.rounds.clients.model_file import MODEL_FILE_NAME, ModelFileWriter, StoredModel, read_model_file
from dpsplit.transport.rpc_client import find_unanswered_role, generate_backoff_delays
from dpsplit.transport.runtime import Runtime

LoadedT = TypeVar("LoadedT")

# The timeout of one part doubles after each failure, so that a slow link gets through and a silent edge is left.
_MIN_PART_TIMEOUT_S, _MAX_PART_TIMEOUT_S = 5, 80
# A download takes an edge's control process about 2 ms, so a district of 5,000 cameras needs half of its core.
_MAX_DOWNLOAD_SPREAD_S = 20
# A download yields to late frames for half of what the round interval has beyond this, and for at most the maximum.
_MIN_DEFERRING_INTERVAL_S = 60
_MAX_DEFERRAL_S = 120
_APPROVAL_TIME_S = 12  # from a version's commit to its announcement; the spread ends within half an interval
_MAX_DOWNLOAD_FRACTION = 0.2  # of the round interval
# A busy edge resets connections. When a fleet starts, all do, so a device leaves for that only after this time.
_MAX_BUSY_EDGE_S = 5
_MAX_REFUSAL_DELAY_S = 60  # between two downloads of a version that this device refuses

_logger = logging.getLogger(__name__)
# The devices of one process share each version's weights.
_models_by_digest: weakref.WeakValueDictionary[bytes, Model] = weakref.WeakValueDictionary()
_models_lock = threading.Lock()


@dataclass(frozen=True)
class HeldModel:
    """A model without a valid `signed_version` has version 0. `serial` is that of the approval."""

    model: Model
    version: int = 0
    signed_version: Signed | None = None
    serial: int = 0
    approval: Signed | None = field(default=None, compare=False)


def load_first_model(runtime: Runtime, load_model: Callable[[Model], LoadedT]) -> tuple[HeldModel, LoadedT]:
    """Return the stored model if `load_model` accepts it, or else the initial one, with that call's result."""
    try:
        stored = read_model_file(runtime)
        try:
            held = _verify_serving_model(runtime, stored.version, stored.approval, lambda: stored.content)
        except PermissionDeniedError:  # A rotation retires the signature of its number, and not its approval.
            model = parse_model(stored.content)
            held = HeldModel(
                model,
                serial=check_approval(runtime.configuration, model.digest, stored.approval),
                approval=stored.approval,
            )
        return held, load_model(held.model)
    except FileNotFoundError:
        pass
    except (OSError, ValueError, DpsplitError) as error:
        path = runtime.data_directory / MODEL_FILE_NAME
        _logger.warning("%s is ignored, and the model is downloaded again: %s", path, error)
    model = load_initial_model(model_path := runtime.configuration.model.path)
    if model.format_version < FORMAT_VERSION:
        _logger.warning("%s is a model of an earlier release, so the packaged model runs in its place", model_path)
        model = load_initial_model(model_path := None)
    try:
        return HeldModel(model), load_model(model)
    except InvalidInputError as error:
        raise InvalidInputError(f"{model_path or 'the packaged model'}: {error}") from error


def _verify_serving_model(
    runtime: Runtime, signed_version: Signed, approval: Signed | None, build_content: Callable[[], bytes]
) -> HeldModel:
    """Every model that feeds the mechanism, except the installed one, passes through here."""
    statement = verify_statement(signed_version, messages.ModelVersion, runtime.credentials.trust)
    serial = check_approval(runtime.configuration, statement.digest, approval)
    return HeldModel(
        _verify_content(statement.digest, build_content), statement.version, signed_version, serial, approval
    )


def _verify_content(digest: bytes, build_content: Callable[[], bytes]) -> Model:
    with _models_lock:
        if (model := _models_by_digest.get(digest)) is None:
            if hashlib.sha256(content := build_content()).digest() != digest:
                raise InvalidInputError(
                    f"the content of the model {digest.hex()[:12]} does not have that signed digest"
                )
            model = _models_by_digest[digest] = parse_model(content)
    return model


def _build_content(base: Model, response: messages.GetModelResponse) -> bytes:
    return apply_delta(base.content, response.delta) if response.delta else response.content or base.content


class ModelUpdater:
    """`held` is always usable locally. It may produce releases, and names its version, only while `is_current`."""

    def __init__(
        self,
        runtime: Runtime,
        held: HeldModel,
        *,
        link: EdgeLink,
        load_model: Callable[[Model], Awaitable[None]],
        on_change: Callable[[Model, int | None], None],
        is_link_busy: Callable[[], bool] = lambda: False,
    ) -> None:
        self._is_link_busy = is_link_busy
        self._runtime = runtime
        self._link = link
        self._load_model = load_model
        self._on_change = on_change
        self._writer = ModelFileWriter(runtime, lambda: runtime.emit_event(ModelFileWritten()))
        self._problems = ProblemLog(_logger)
        self._newest_model = held.model  # the latest download of either kind, which is the base of the next delta
        self._minimum_version = self._announced_version = self._highest_version = 0
        self._has_new_version = asyncio.Event()
        self._is_outdated, self._is_withdrawn = asyncio.Event(), asyncio.Event()
        self._edge_change = asyncio.get_running_loop().create_future()  # the next one
        self.is_current = False
        self.held = held
        runtime.fleet.add_listener(self._observe_statement)

    def observe_version(self, version: int) -> None:
        """Take the latest version that an edge has announced."""
        self._announced_version = version
        if version > self._highest_version:
            self._highest_version = version
            self._has_new_version.set()
        if version > self.held.version:
            self._is_outdated.set()

    def observe_edge_change(self) -> None:
        """Call this when the link has a new primary session."""
        self._edge_change.set_result(None)
        self._edge_change = asyncio.get_running_loop().create_future()

    async def follow_versions(self, minimum_version: int) -> None:
        """Reach `minimum_version`, the latest at this run's start, then follow the edge's versions until cancelled."""
        self._minimum_version = max(minimum_version, 1)
        self._activate_model(self.held)
        while True:
            await self._download_version(lambda: self._minimum_version)
            await self._is_outdated.wait()
            await self._wait_for_download_time()
            await self._download_version(lambda: max(self._announced_version, self.held.version))
            self._is_outdated.clear()

    async def _wait_for_download_time(self) -> None:
        """Spread the fleet's downloads, and thin them while they make frames late. A withdrawal ends the wait."""
        interval_s = self._runtime.configuration.rounds.interval_s
        deferral_s = min(max(0.0, interval_s - _MIN_DEFERRING_INTERVAL_S) / 2, _MAX_DEFERRAL_S)
        spread_s = min(max(interval_s / 10, interval_s / 2 - _APPROVAL_TIME_S), _MAX_DOWNLOAD_SPREAD_S)
        waited_s = delay_s = random.uniform(0, spread_s)
        while not await wait_with_timeout(self._is_withdrawn.wait(), delay_s):
            if waited_s >= deferral_s or not self._is_link_busy():
                return
            delay_s = random.uniform(0, 2 * spread_s)
            waited_s += delay_s

    def _observe_statement(self) -> None:
        if self.is_current and self._has_withdrawn_approval():
            _logger.warning("approval %d is withdrawn, so results are local until a later one", self.held.serial)
            self._activate_model(self.held)
            self._is_outdated.set()
        elif self._is_withdrawn.is_set() and not self._has_withdrawn_approval():
            self._activate_model(self.held)

    def _has_withdrawn_approval(self) -> bool:
        return self.held.serial < self._runtime.fleet.min_approval_serial

    def _activate_model(self, held: HeldModel) -> None:
        self.held = held
        self.is_current = held.version >= self._minimum_version and not self._has_withdrawn_approval()
        self._on_change(held.model, held.version if self.is_current else None)
        if self.is_current:
            self._is_withdrawn.clear()
            self._runtime.emit_event(ModelActivated(held.version, held.model.digest))
        else:
            self._is_withdrawn.set()

    async def fetch_parent(self, parameters: messages.RoundParameters) -> Model:
        """Return the model that a round trains. It only computes gradients, so it needs no approval."""
        while self._newest_model.digest != parameters.parent_digest:
            if self.held.model.digest == parameters.parent_digest:
                return self.held.model
            base = self._newest_model
            response = await self._download_model(base, lambda: parameters.parent_version, is_parent=True)
            assert response is not None
            try:
                build_content = functools.partial(_build_content, base, response)
                self._newest_model = await asyncio.to_thread(_verify_content, parameters.parent_digest, build_content)
            except InvalidInputError as error:
                self._problems.log_problem(f"no parent for round {parameters.round_number}: {error}")
                await asyncio.sleep(_MAX_REFUSAL_DELAY_S)
        return self._newest_model

    async def _download_version(self, get_minimum_version: Callable[[], int]) -> None:
        delays_s = generate_backoff_delays(first_delay_s=0.05, max_delay_s=_MAX_REFUSAL_DELAY_S)
        while self._needs_download(get_minimum_version()):
            base = self._newest_model
            self._has_new_version.clear()
            try:
                if response := await self._download_serving_model(base, get_minimum_version):
                    await self._install_model(base, response)
            except DpsplitError as error:
                self._handle_failure(self._link.edge, f"its model is refused: {error}")
                await wait_with_timeout(self._has_new_version.wait(), next(delays_s))

    def _needs_download(self, minimum_version: int) -> bool:
        return self.held.version < minimum_version or self._has_withdrawn_approval()

    async def _download_serving_model(
        self, base: Model, get_minimum_version: Callable[[], int]
    ) -> messages.GetModelResponse | None:
        """Move to another edge, once, if the download is too slow to load the version within a round interval."""
        delay_s = _MAX_DOWNLOAD_FRACTION * self._runtime.configuration.rounds.interval_s

        async def leave_slow_edge() -> None:
            edge = None
            while edge is None or edge != self._link.edge:  # An edge that has taken over gets the whole delay.
                edge = self._link.edge
                await asyncio.sleep(delay_s)
            self._link.leave_edge(f"it has not supplied a model within {delay_s:g} s")

        timer = asyncio.create_task(leave_slow_edge())
        try:
            return await self._download_model(base, get_minimum_version, is_parent=False)
        finally:
            timer.cancel()

    async def _download_model(
        self, base: Model, get_minimum_version: Callable[[], int], *, is_parent: bool
    ) -> messages.GetModelResponse | None:
        """Return None if the held version suffices again, as after a move to an edge that lacks the announced one."""
        delays_s, timeout_s = generate_backoff_delays(first_delay_s=0.05, max_delay_s=2), _MIN_PART_TIMEOUT_S
        download, edge_names = ModelDownload(base.digest, is_parent=is_parent), set()
        busy_until_s = math.inf
        while is_parent or self._needs_download(get_minimum_version()):
            if edge := self._link.edge:
                if edge.name not in edge_names:
                    busy_until_s = time.monotonic() + _MAX_BUSY_EDGE_S
                edge_names.add(edge.name)
                try:
                    request = download.build_request(
                        get_minimum_version(), None if self.is_current else self.held.approval
                    )
                    part = await self._fetch_part(edge, request, timeout_s, is_first_edge=len(edge_names) == 1)
                    if response := download.add_part(part):
                        return response
                    continue
                except DpsplitError as error:
                    timeout_s = min(2 * timeout_s, _MAX_PART_TIMEOUT_S)
                    is_busy = isinstance(error, UnavailableError) and find_unanswered_role(error) is Role.EDGE
                    self._handle_failure(edge, str(error), may_leave=not is_busy or time.monotonic() > busy_until_s)
                await asyncio.sleep(next(delays_s))
            else:
                await asyncio.wait([self._edge_change])
        return None

    async def _fetch_part(
        self, edge: Endpoint, request: messages.GetModelRequest, timeout_s: float, *, is_first_edge: bool
    ) -> messages.GetModelResponse:
        """Only a download's first failover cancels a call, since on a slow link the transfer can cause failovers."""
        call = asyncio.create_task(
            self._runtime.client.call_method(edge, messages.GET_MODEL, request, timeout_s=timeout_s)
        )
        try:
            while not call.done():
                if is_first_edge and self._link.edge not in (None, edge):
                    raise UnavailableError("the device has moved to another edge")
                await asyncio.wait([call, self._edge_change], return_when=asyncio.FIRST_COMPLETED)
            return call.result()
        finally:
            call.cancel()

    def _handle_failure(self, edge: Endpoint | None, reason: str, *, may_leave: bool = True) -> None:
        self._problems.log_problem(f"no model from {edge.name if edge else 'the edge'}: {reason}")
        if may_leave and not self.is_current and edge and self._link.edge is edge:
            self._link.leave_edge(f"it does not supply version {self._minimum_version}")

    async def _install_model(self, base: Model, response: messages.GetModelResponse) -> None:
        held = _verify_serving_model(
            self._runtime, response.version, response.approval, lambda: _build_content(base, response)
        )
        min_serial = max(self.held.serial, self._runtime.fleet.min_approval_serial)
        if held.serial < min_serial:
            raise PermissionDeniedError(f"expected an approval of at least {min_serial}, got {held.serial}")
        if (held.version, held.serial) <= (self.held.version, self.held.serial):
            raise DpsplitError(f"expected a version above {self.held.version}, got {held.version}")
        needs_signature = self.held.serial and self.held.signed_version is None
        is_from_round = decode_message(response.version.body, messages.ModelVersion).origin == "round"
        if held.version > 1 and (
            not is_from_round or held.model == self.held.model
        ):  # its digest may be an earlier one
            await self._link.require_version(held.version)
        if is_changed := (held.model.digest, held.serial) != (self.held.model.digest, self.held.serial):
            await self._load_model(held.model)
        self._newest_model = held.model
        self._activate_model(held)
        if is_changed or needs_signature:
            await self._writer.save_model(StoredModel(response.version, held.model.content, response.approval))
