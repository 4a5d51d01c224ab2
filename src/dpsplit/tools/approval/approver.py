"""Signs the versions that pass the inspection, at a person's command or unattended."""

import asyncio
import contextlib
import fcntl
import functools
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct

from dpsplit.administration.operator_client import open_operator_client
from dpsplit.common.errors import ConflictError, DpsplitError, InvalidInputError, NotFoundError, PermissionDeniedError
from dpsplit.common.files import MAX_MODEL_BYTES, read_bounded_file, write_file_atomically
from dpsplit.configuration.deployment import Configuration
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import (
    FORMAT_VERSION,
    Model,
    list_packaged_digests,
    load_model,
    load_packaged_model,
    parse_model,
)
from dpsplit.protocol.account_messages import OperatorAction
from dpsplit.protocol.approval import Approval, sign_approval, verify_approval
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.groups import read_serial
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import ModelVersion, ServingVersion
from dpsplit.rounds.clients.approval_policy import MISSING_KEY_REASON, check_approval, compute_graph_digest
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.tools.approval import DEFAULT_MAX_NORM
from dpsplit.tools.approval.inspection import Inspector, Measurements
from dpsplit.tools.approval.signed_models import SignedModels
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import poll_servers
from dpsplit.trust.approval_key import KEY_FILE_NAME, format_public_key, load_approval_key

STATE_FILE_NAME = "state.msgpack"
# Only a restore gives such numbers, which follow the clock. They exceed any serial number that it and an old copy of
# the key directory have lost. The upper limit keeps a server from using up the serial numbers.
_RESTORED_VERSIONS = range(10**7, 2**32)
# Release 0.3 numbered each key's approvals from 1, so a camera with a replaced key can hold a higher serial number
# than the current key's. A withdrawal exceeds them all, and stays below `_RESTORED_VERSIONS`.
_MIN_WITHDRAWAL_SERIAL = 5 * 10**6
_MAX_POLL_INTERVAL_S = 2
_MAX_UNVERIFIED_SERIAL = 2**48  # so that no server can use up the serial numbers
# Coefficients of norm 1,275 passed every measurement, and revealed real faces (journal/decoy-release-review.md).
_MAX_ATTENDED_NORM = 2 * DEFAULT_MAX_NORM


class ApproverState(Struct):
    """The last serial number that this key has signed, and the file of the last model that a person approved."""

    serial: int = 0
    reference_content: bytes = b""
    base_digests: frozenset[bytes] = frozenset()  # of the base model of each model that a person approved
    origin_content: bytes = b""  # the last model that a person supplied as a file, and that was approved
    format_version: Literal[1] = 1
    min_serial: int = 0  # of the last withdrawal, since servers can withhold the fleet statement
    group_digest: bytes = b""  # of the last model that a person chose for a group only


class _WithdrawnError(DpsplitError):
    """The weights may be withdrawn ones, or are a group's, so a person must choose them."""


class Verdict(NamedTuple):
    """`serial` is 0 if the version is refused for its `faults`."""

    version: int
    serial: int
    faults: list[str]
    measurements: tuple[Measurements, ...] = ()  # of the reference and of the version, unless it was refused before
    action: OperatorAction | None = None  # the log entry of the approval

    def describe_outcome(self) -> str:
        outcome = f"refused: {'; '.join(self.faults)}" if self.faults else f"approved with serial number {self.serial}"
        return f"version {self.version} is {outcome}"

    def list_metrics(self) -> list[tuple[str, float | None, float | None]]:
        """Return each metric's name, and its values for the reference and for the version."""
        if not self.measurements:
            return []
        expected, actual = map(_name_metrics, self.measurements)
        return [(name, expected.get(name), actual.get(name)) for name in actual | expected]


def _name_metrics(measurements: Measurements) -> dict[str, float]:
    metrics: dict[str, float] = {}
    for network_name, entry in measurements.items():
        prefix = "" if network_name == "large" else f"{network_name}_"
        metrics |= {f"{prefix}ap50_{name}": value for name, value in entry.ap50.items()}
        metrics |= {f"{prefix}{subject}_separation": value for subject, value in entry.separations.items()}
    return metrics


def read_state(key_directory: Path) -> ApproverState:
    path = key_directory / STATE_FILE_NAME
    try:
        return decode_message(read_bounded_file(path, 3 * MAX_MODEL_BYTES), ApproverState)
    except FileNotFoundError:
        return ApproverState()
    except (OSError, ValueError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def load_reference_model(configuration: Configuration, key_directory: Path) -> Model:
    """Return the last model that a person approved here, or else the installed one. No server has a part in it."""
    return _parse_or_load_installed_model(read_state(key_directory).reference_content, configuration)


def _parse_or_load_installed_model(content: bytes, configuration: Configuration) -> Model:
    if content:
        return parse_model(content)
    if configuration.model.path and (model := load_model(configuration.model.path)).format_version == FORMAT_VERSION:
        return model
    return load_packaged_model()


def list_unattended_faults(model: Model, reference: Model, max_norm: float) -> list[str]:
    """Return why `model` needs a person: it differs from `reference` outside the trainable basis, or by too much."""
    if reference == load_packaged_model() and model.network_names == ("large",):  # Rounds began in release 0.3.
        reference = reference.select_network("large")
    base, reference_base = model.build_base_model(), reference.build_base_model()
    if base.digest != reference_base.digest:
        return ["it differs from the last model that a person approved outside the basis that rounds train"]
    norm = float(np.linalg.norm(model.get_trainable_vector() - reference.get_trainable_vector()))
    if norm > max_norm:
        return [f"it is at a norm of {norm:.0f} from the last model that a person approved, above {max_norm:g}"]
    return []


def find_untrusted_change(model: Model, state: ApproverState, configuration: Configuration) -> str | None:
    """Return why not even a person may take `model` from a server: no measurement finds a backdoor.

    The norm counts from weights that no server has supplied. From the reference, several approvals would add up.
    """
    base, own_models = model.build_base_model(), [_parse_or_load_installed_model(state.origin_content, configuration)]
    with contextlib.suppress(InvalidInputError):  # After an import, this machine needs no file at model.path.
        own_models.append(_parse_or_load_installed_model(b"", configuration))
    origins = [base, *(origin for origin in own_models if origin.build_base_model() == base)]
    if len(origins) == 1 and base.digest not in state.base_digests | list_packaged_digests():
        return "its base weights are new to this key"
    norm = min(float(np.linalg.norm(model.get_trainable_vector() - each.get_trainable_vector())) for each in origins)
    return f"it has moved by a norm of {norm:.0f}, above {_MAX_ATTENDED_NORM:g}" if norm > _MAX_ATTENDED_NORM else None


async def _fetch_serving_model(runtime: Runtime) -> Model | None:
    """Return None if no version serves, as after an upgrade or under a retired key."""
    registry = RegistryClient(runtime)
    with contextlib.suppress(NotFoundError, PermissionDeniedError):
        if version := (await registry.get_serving_version()).version:
            model = parse_model(await registry.get_content(await registry.get_version(version)))
            return model if model.format_version == FORMAT_VERSION else None
    return None


async def list_references(runtime: Runtime, key_directory: Path) -> list[Model]:
    """Return the models that a candidate must not be worse than.

    Before the first approval, the file of `model.path` may have been overwritten, even with the candidate. So the
    serving model is compared too. A server supplies it, which can only add faults.
    """
    references = [load_reference_model(runtime.configuration, key_directory)]
    if not read_state(key_directory).reference_content and (serving := await _fetch_serving_model(runtime)):
        references.append(serving)
    return list(dict.fromkeys(references))


def list_measured_faults(model: Model, references: list[Model], inspector: Inspector) -> list[str]:
    return list(dict.fromkeys(fault for reference in references for fault in inspector.list_faults(model, reference)))


async def judge_model(
    runtime: Runtime,
    key_directory: Path,
    model: Model,
    inspector: Inspector,
    *,
    max_norm: float | None,
    expected_model: Model | None,
) -> Verdict:
    """Return a verdict without a version and a serial number."""
    references = await list_references(runtime, key_directory)
    try:
        load_graphs(runtime.configuration.model.graph_directory).check_model(model)
    except InvalidInputError as error:
        return Verdict(0, 0, [str(error)])
    if max_norm is not None and (faults := list_unattended_faults(model, references[0], max_norm)):
        return Verdict(0, 0, faults)
    if expected_model not in (None, model):
        return Verdict(0, 0, ["it is not the given model"])
    state = read_state(key_directory)
    if expected_model is None and (cause := find_untrusted_change(model, state, runtime.configuration)):
        return Verdict(0, 0, [f"{cause}; if you trust its source, pass its file with --model"])
    reference = next((reference for reference in references if reference != model), model)
    return Verdict(0, 0, list_measured_faults(model, references, inspector), inspector.measure_pair(model, reference))


def _describe_approval(version: int, serial: int) -> dict[str, dict[str, bool | int | str]]:
    return {"model": {"version": version, "serial": serial}}


class Approver:
    def __init__(self, runtime: Runtime, key_directory: Path, reason: str = "") -> None:
        self._runtime, self._key_directory, self._reason = runtime, key_directory, reason
        self._logged_action: OperatorAction | None = None
        self._key, self._registry = load_approval_key(key_directory), RegistryClient(runtime)
        self._signed_models = SignedModels(key_directory, self._key.private_bytes_raw())
        if (settings := runtime.configuration.approval) is None:
            raise InvalidInputError(MISSING_KEY_REASON)
        if settings.public_key.lower() != format_public_key(self._key):
            raise InvalidInputError(
                f"{key_directory / KEY_FILE_NAME}: its public key is {format_public_key(self._key)}, "
                f"and approval.public_key is {settings.public_key}"
            )

    async def approve_version(
        self,
        version: int,
        inspector: Inspector,
        *,
        max_norm: float | None = None,
        expected_model: Model | None = None,
        withdraws_earlier: bool = False,
    ) -> Verdict:
        """Measure `version`, where 0 is the latest, and sign it unless it is worse. A `max_norm` means unattended.

        `expected_model` is the approver's own copy of the version, which new base weights or a large change need.
        Withdrawn weights are signed again only for a person who has named their version or file.
        """
        statement = await self._registry.get_version(version)
        model = parse_model(await self._registry.get_content(statement))
        verdict = await judge_model(
            self._runtime, self._key_directory, model, inspector, max_norm=max_norm, expected_model=expected_model
        )
        verdict, is_attended = verdict._replace(version=statement.version), max_norm is None
        if verdict.faults:
            return verdict
        try:
            serial = await self._publish_approval(
                statement,
                model,
                origin=expected_model,
                is_attended=is_attended,
                accepts_withdrawn=is_attended and bool(version or expected_model),
                withdraws_earlier=withdraws_earlier,
            )
        except _WithdrawnError as error:
            return verdict._replace(faults=[str(error)])
        return verdict._replace(serial=serial, action=self._logged_action)

    async def watch_versions(self, inspector: Inspector, max_norm: float) -> AsyncIterator[Verdict | DpsplitError]:
        """Judge the latest version whenever it is new. An error is yielded, and the attempt is repeated.

        A restore brings back an earlier approval, which cameras refuse. Unless it is withdrawn, it is renewed.
        """
        judged_versions, previous_serials = dict[str, int](), (0, 0)
        while True:
            try:
                (serving, serial), latest = await self._read_serving_version(), await self._registry.get_version()
                self._check_trials(serving)
                serials = serial, read_state(self._key_directory).serial
                versions = {"latest": latest.version} if latest.version != serving.version else {}
                # One poll alone could fall between another approver's signature and its publication.
                if serials == previous_serials and self._runtime.fleet.min_approval_serial <= serial < serials[1]:
                    versions = {"serving": serving.version} | versions
                previous_serials = serials
                for kind, version in versions.items():
                    if version != judged_versions.get(kind, 0):
                        verdict = await self.approve_version(version, inspector, max_norm=max_norm)
                        judged_versions[kind] = version
                        yield verdict
            except DpsplitError as error:
                previous_serials = 0, 0  # This approver's own unpublished signature is no sign of a restore.
                yield error
            await asyncio.sleep(min(self._runtime.configuration.rounds.interval_s / 20, _MAX_POLL_INTERVAL_S))

    async def reserve_group_model(self, model: Model, inspector: Inspector, *, expected_model: Model | None) -> None:
        """Raise DpsplitError unless a group may have `model`. `--watch` then skips its commit."""
        verdict = await judge_model(
            self._runtime, self._key_directory, model, inspector, max_norm=None, expected_model=expected_model
        )
        if verdict.faults:
            raise DpsplitError(f"the model is refused: {'; '.join(verdict.faults)}")
        with self._lock_key():
            state = read_state(self._key_directory)
            self._check_group_model(model, state)
            state.group_digest = model.digest
            state.base_digests |= {model.build_base_model().digest}
            write_file_atomically(self._key_directory / STATE_FILE_NAME, encode_message(state))

    async def sign_group_version(self, statement: ModelVersion, model: Model) -> ServingVersion:
        """Sign the model of `reserve_group_model`. It does not serve, and it does not become the reference."""
        return await self._sign_version(statement, model, functools.partial(self._check_group_model, model))

    def _check_group_model(self, model: Model, state: ApproverState) -> None:
        self._check_withdrawals(model, state, is_attended=True, remedy="no group can have them")

    async def renew_serving_model(self) -> int:
        """Commit and sign the serving weights again, above every group's version, and return their new version.

        They are approved already, so nothing is measured, and the reference stays.
        """
        serving, _ = await self._read_serving_version()
        source = await self._registry.get_version(serving.version)
        model = parse_model(await self._registry.get_content(source))
        serial = check_approval(self._runtime.configuration, model.digest, serving.approval)

        def check_serial(state: ApproverState) -> None:
            if serial < max(state.min_serial, self._runtime.fleet.min_approval_serial):
                raise ConflictError(f"the serving approval {serial} is withdrawn; run `dpsplit models approve`")

        check_serial(read_state(self._key_directory))
        statement = await self._registry.commit_model(reason=self._reason, source_version=serving.version)
        if statement.digest != model.digest:
            raise ConflictError(f"version {statement.version} lacks the weights of version {serving.version}")
        await self._serve_version(await self._sign_version(statement, model, check_serial))
        return statement.version

    async def _serve_version(self, approved: ServingVersion) -> None:
        while True:
            with contextlib.suppress(ConflictError):  # a round committed meanwhile
                return await self._registry.serve_version(approved)

    def _check_trials(self, serving: ServingVersion) -> None:
        """An unattended approval would give a version on trial, or its descendants, to every camera."""
        if (version := max(self._runtime.fleet.groups.models, default=0)) > serving.version:
            raise ConflictError(
                f"a group tries version {version}; end that with `dpsplit models approve {version}` or `dpsplit groups "
                "remove --version`"
            )

    async def _read_serving_version(self) -> tuple[ServingVersion, int]:
        """Update the fleet statement, and return the serving version with its serial number under this key, or 0."""
        serving, serial = await self._registry.get_serving_version(), 0
        with contextlib.suppress(PermissionDeniedError):  # An earlier key has signed it.
            if serving.approval:
                serial = verify_approval(serving.approval, self._key.public_key().public_bytes_raw()).serial
        await poll_servers(self._runtime, self._runtime.fleet.get_endpoints(Role.COORDINATOR))
        return serving, serial

    @contextlib.contextmanager
    def _lock_key(self) -> Iterator[None]:
        with (self._key_directory / KEY_FILE_NAME).open() as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            yield

    async def _record_serving_model(self, serving: ServingVersion, serial: int) -> None:
        """Release 0.3, an earlier key or another copy of this directory may have signed it."""
        if serving.approval and not self._signed_models.has_serial(serial):
            with contextlib.suppress(NotFoundError, PermissionDeniedError):
                model = parse_model(await self._registry.get_content(await self._registry.get_version(serving.version)))
                if model.format_version == FORMAT_VERSION:
                    with self._lock_key():
                        self._signed_models.add_model(serial, model)

    def _check_withdrawals(self, model: Model, state: ApproverState, *, is_attended: bool, remedy: str) -> None:
        min_serial = max(state.min_serial, self._runtime.fleet.statement.min_approval_serial)
        if not is_attended and state.serial < min_serial:
            raise _WithdrawnError(
                f"this key directory predates the withdrawal of approvals below {min_serial}; {remedy}"
            )
        reference = _parse_or_load_installed_model(state.reference_content, self._runtime.configuration)
        if (serial := self._signed_models.find_withdrawn_serial(model, reference, min_serial)) is not None:
            raise _WithdrawnError(f"its weights are at or near those of the withdrawn approval {serial}; {remedy}")

    def _is_logged(self, version: int, serial: int) -> bool:
        return self._logged_action is not None and self._logged_action.changes == _describe_approval(version, serial)

    async def _publish_approval(
        self,
        statement: ModelVersion,
        model: Model,
        *,
        origin: Model | None,
        is_attended: bool,
        accepts_withdrawn: bool,
        withdraws_earlier: bool,
    ) -> int:
        remedy = f"if you trust it, run `dpsplit models approve {statement.version}`"

        def change_state(state: ApproverState) -> None:
            if not accepts_withdrawn:
                self._check_withdrawals(model, state, is_attended=is_attended, remedy=remedy)
            if not is_attended and model.digest == state.group_digest and statement.version > serving.version:
                raise _WithdrawnError(f"its weights were chosen for a group only; {remedy}")
            if is_attended:
                state.reference_content = model.content
                state.base_digests |= {model.build_base_model().digest}
            if origin:
                state.origin_content = origin.content

        serving, _ = await self._read_serving_version()
        if not is_attended:
            self._check_trials(serving)
        approved = await self._sign_version(
            statement, model, change_state, may_retry=not is_attended, withdraws_earlier=withdraws_earlier
        )
        await self._serve_version(approved)
        return read_serial(approved)

    async def _sign_version(
        self,
        statement: ModelVersion,
        model: Model,
        change_state: Callable[[ApproverState], None],
        *,
        may_retry: bool = False,
        withdraws_earlier: bool = False,
    ) -> ServingVersion:
        """Before a signature exists, its serial number is stored and its log entry is committed.

        So no number is used twice, and no unlogged approval can serve. An unattended retry repeats the same approval.
        """
        serving, serial = await self._read_serving_version()
        if statement.version < serving.version:
            raise InvalidInputError(
                f"version {serving.version} serves, and versions only grow; "
                f"`dpsplit models rollback {statement.version}` commits these weights again"
            )
        await self._record_serving_model(serving, serial)
        if serving.approval and not serial:  # Cameras compare an earlier key's serial numbers with a withdrawal too.
            with contextlib.suppress(InvalidInputError):
                serial = min(decode_message(serving.approval.body, Approval).serial, _MAX_UNVERIFIED_SERIAL)
        with self._lock_key():
            state = read_state(self._key_directory)
            change_state(state)
            is_retry = may_retry and self._is_logged(statement.version, state.serial)
            min_serial = state.serial if is_retry else state.serial + 1
            serial = max(serial, *self._runtime.fleet.groups.serials.values(), 0)
            state.serial = max(min_serial, serial + 1, self._runtime.fleet.statement.min_approval_serial)
            if statement.version in _RESTORED_VERSIONS:
                state.serial = max(state.serial, statement.version)
            if withdraws_earlier:
                state.min_serial = state.serial = max(state.serial, _MIN_WITHDRAWAL_SERIAL)
            write_file_atomically(self._key_directory / STATE_FILE_NAME, encode_message(state))
            if not self._is_logged(statement.version, state.serial):
                self._signed_models.add_model(state.serial, model)
        if not self._is_logged(statement.version, state.serial):
            async with open_operator_client(self._runtime) as client:
                action = client.build_action("approve_model", self._reason)
                action.changes.update(_describe_approval(statement.version, state.serial))
                await client.log_action(action)
            self._logged_action = action
        graph_digest = compute_graph_digest(self._runtime.configuration.model.graph_directory)
        approval = sign_approval(Approval(state.serial, statement.digest, graph_digest), self._key)
        return ServingVersion(statement.version, approval)
