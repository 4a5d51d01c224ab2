"""Connects a device's state machine to sockets and timers. It never sees a pixel, and never waits on pixel work."""

import asyncio
import contextlib
import fcntl
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import Protocol

from dpsplit.common.errors import ConflictError, DpsplitError, FencedError
from dpsplit.common.events import Event, Ready
from dpsplit.common.tasks import run_concurrently, run_until_cancelled
from dpsplit.configuration.privacy import PrivacySettings
from dpsplit.detector.model import Model
from dpsplit.device import link_messages, transitions
from dpsplit.device.frames import Camera, Reason
from dpsplit.device.link.account_link import AccountLink
from dpsplit.device.link.edge_link import EdgeLink
from dpsplit.device.link.models import HeldModel, ModelUpdater
from dpsplit.device.link.replay_link import ReplayLink
from dpsplit.device.link.state_machine import DeviceStateMachine
from dpsplit.device.training.trainer import Trainer
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.transport.runtime import Runtime
from dpsplit.transport.statement_relay import follow_statement_on_device

_MODEL_POLL_INTERVAL_S = 0.5
_LOCAL_MESSAGE_DELAY_S = 3.0

_logger = logging.getLogger(__name__)


class Cancellable(Protocol):
    def cancel(self) -> None: ...


CallAt = Callable[[float, Callable[[], None]], Cancellable]


@contextlib.contextmanager
def lock_device_key(runtime: Runtime) -> Iterator[None]:
    """The key identifies the device. A lock in the data directory would not outlast a wipe or another directory."""
    key_path = runtime.credentials.key_path
    with key_path.open("rb") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise ConflictError(f"{key_path}: another process runs this device") from None
        yield


def _describe_model(model: Model, version: int | None) -> transitions.ModelLoaded:
    return transitions.ModelLoaded(version, model.digest, model.spec.layout)


class Driver:
    """Construct it inside an event loop, and keep `run` running while the caller holds `lock_device_key`.

    `send_message` reaches the half of the device that holds the frames, and `read_messages` passes that half's queued
    answers to `handle_message`. The driver looks at an answer only at a time of its own schedule, so nothing that
    follows shows how long the work took. `switch_model` makes that half load the model that it has checked, and
    returns just before the first slot that uses it.
    """

    def __init__(
        self,
        runtime: Runtime,
        camera: Camera,
        held: HeldModel,
        *,
        home_edge: str,
        send_message: Callable[[object], None],
        read_messages: Callable[[], None] = lambda: None,
        switch_model: Callable[[], Awaitable[None]] | None = None,
        call_at: CallAt | None = None,
    ) -> None:
        self._runtime = runtime
        self._camera = camera
        self._send_message = send_message
        self._read_messages = read_messages
        self._switch_model = switch_model
        self._model_check: link_messages.ModelChecked | None = None
        self._update: link_messages.UpdateComputed | None = None
        self._call_at: CallAt = call_at or asyncio.get_running_loop().call_at
        self._timer: Cancellable | None = None
        self._timer_s = math.inf
        self._offloaded_at_s = time.monotonic()
        self._is_renewal_awaited = False
        self._logged_reasons: tuple[Reason, ...] = ()
        self.failure: DpsplitError | None = None
        self._has_state_changed = asyncio.Event()  # of the edge, the model or `failure`
        self.machine = DeviceStateMachine(
            _describe_model(held.model, None),
            compute_limits(runtime.configuration.privacy.build_profile(), fps=camera.view.fps),
            is_recorded=camera.source_digest is not None,
            now_s=time.monotonic(),
        )
        if camera.plan is not None:
            self.machine.budget.follow_plan(camera.plan.frame_indexes)
        self._link: EdgeLink = EdgeLink(
            runtime,
            home_edge=home_edge,
            camera=camera.build_description(runtime.configuration.privacy),
            machine=self.machine,
            handle_input=self.handle_input,
            on_session=self._follow_session,
            request_grant=lambda: self._account.request_reservation(),
        )
        self._replay = ReplayLink(
            runtime, self.machine, get_edge=lambda: self._link.edge, get_camera=lambda: self._link.camera
        )
        self._account = AccountLink(
            runtime,
            camera,
            self.machine.budget,
            handle_input=self._handle_account_input,
            on_stricter_settings=self._apply_settings,
            is_stopped=lambda: self.machine.sessions.is_stopped,
        )
        self.models = ModelUpdater(
            runtime,
            held,
            link=self._link,
            load_model=self._load_model,
            on_change=self._observe_model,
            is_link_busy=self._is_link_busy,
        )
        self.trainer: Trainer = Trainer(
            runtime,
            fps=camera.view.fps,
            send_message=send_message,
            take_update=self._take_update,
            frame_times_s=self.machine.training_times_s,
            fetch_parent=self.models.fetch_parent,
            get_edge=lambda: self._link.edge,
        )

    async def run(self) -> None:
        """Keep the budget, the session and the model current, and take part in rounds, until cancelled.

        A device that is revoked, or fenced by a later run, logs the cause and goes on with local results.
        """
        try:
            self._runtime.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        except OSError as error:
            _logger.warning("detection continues without a data directory: %s", error)
        await self._link.check_home_edge()
        self._runtime.emit_event(Ready())
        self._runtime.fleet.add_listener(self._link.close_revoked_sessions)
        await run_concurrently(
            self._run_incarnations(),
            follow_statement_on_device(self._runtime, get_edge=lambda: self._link.edge),
        )

    async def _run_incarnations(self) -> None:
        """A restore from a backup fences every device, and each then opens a new incarnation."""
        try:
            while True:
                minimum_version = await self._account.open_incarnation(self.models.held.signed_version)
                try:
                    await run_until_cancelled(
                        self._account.maintain_reservation(),
                        self._maintain_session(minimum_version),
                        self.models.follow_versions(minimum_version),
                        self.trainer.join_rounds(),
                        self._replay.replay_gaps(),
                    )
                except FencedError as error:
                    _logger.warning("%s", error)
                finally:
                    self.handle_input(transitions.IncarnationEnded(is_final=False))
        except DpsplitError as error:
            _logger.error("offloading has ended for this run, and all further results are local: %s", error)
            self.failure = error
            self._has_state_changed.set()
            self.handle_input(transitions.IncarnationEnded(is_final=True))
            await asyncio.Event().wait()

    async def close_incarnation(self) -> None:
        """Call this after `run` has ended."""
        await self._account.close_incarnation()

    async def wait_until_online(self) -> None:
        """Wait for a grant, a session and the current model. Raise the accountant's error if it refuses this device."""
        while not (self.models.is_current and self._link.edge):
            if self.failure is not None:
                raise self.failure
            self._has_state_changed.clear()
            await self._has_state_changed.wait()

    def handle_input(self, event: transitions.Input, min_time_s: float = 0.0) -> None:
        """Perform the actions of `event`. Moving the timer takes a tenth of the CPU time of a needless expiry."""
        self.perform_actions(event, max(time.monotonic(), min_time_s))
        timer_s = self.machine.timer_s
        if timer_s != self._timer_s:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_s = timer_s
            self._timer = self._call_at(timer_s, self._expire_timer) if timer_s < math.inf else None

    def perform_actions(self, event: transitions.Input, now_s: float) -> None:
        for action in self.machine.handle_input(event, now_s):
            self.perform_action(action, now_s)

    def perform_action(self, action: transitions.Action, now_s: float) -> None:
        if type(action) is transitions.SendDatagram:
            self._link.send_datagram(action)
        elif type(action) is transitions.DeliverResult:
            self._deliver_result(action, now_s)
        elif isinstance(action, Event):
            self._runtime.on_event(action)
        elif type(action) is transitions.ReserveBudget:
            self._account.request_reservation()
        elif type(action) is transitions.FollowAnnouncement:
            self._follow_announcement(action)
        elif type(action) is transitions.ReplayGap:
            self._replay.report_gap()
        else:
            self._link.perform_command(action)

    def request_reservation(self) -> None:
        self._account.request_reservation()

    def handle_message(self, message: object) -> None:
        match message:
            case link_messages.ModelChecked():
                self._model_check = message
            case link_messages.UpdateComputed():
                self._update = message
            case link_messages.RenewGrant():
                self._is_renewal_awaited = True
                self._account.request_reservation()

    def _is_link_busy(self) -> bool:
        primary = self.machine.sessions.primary
        return primary is not None and primary.is_busy()

    def _observe_model(self, model: Model, version: int | None) -> None:
        self.handle_input(_describe_model(model, version))
        self._has_state_changed.set()

    def _handle_account_input(self, event: transitions.Input) -> None:
        self.handle_input(event)
        if self._is_renewal_awaited and isinstance(event, transitions.GrantReceived):
            self._is_renewal_awaited = False
            self._send_message(link_messages.GrantRenewed())

    def _apply_settings(self, privacy: PrivacySettings) -> None:
        self.machine.lower_limits(compute_limits(privacy.build_profile(), fps=self._camera.view.fps))
        self._link.camera = self._camera.build_description(privacy)

    async def _load_model(self, model: Model) -> None:
        """Use `model` for exactly the slots that follow the return. Raise InvalidInputError if it cannot run."""
        self._model_check = None
        self._send_message(link_messages.CheckModel(model))
        while self._model_check is None or self._model_check.digest != model.digest:  # noqa: ASYNC110
            await asyncio.sleep(_MODEL_POLL_INTERVAL_S)
        if self._model_check.error is not None:
            raise self._model_check.error
        if self._switch_model:
            await self._switch_model()
        else:
            self._send_message(link_messages.LoadCheckedModel())

    def _take_update(self) -> link_messages.UpdateComputed | None:
        self._read_messages()
        update, self._update = self._update, None
        return update

    def _expire_timer(self) -> None:
        timer_s, self._timer_s = self._timer_s, math.inf
        self.handle_input(transitions.TimerExpired(), timer_s)  # the event loop rounds a delay to milliseconds

    def _follow_session(self) -> None:
        self.trainer.observe_edge_change()
        self.models.observe_edge_change()
        self._has_state_changed.set()
        if self.machine.sessions.primary is None and self.machine.log.is_unanswered:
            self._account.observe_link_return()

    def _follow_announcement(self, action: transitions.FollowAnnouncement) -> None:
        self.models.observe_version(action.latest_version)
        self._account.observe_version(action.latest_version)
        self.trainer.observe_invitation(action.invited_round)

    def _deliver_result(self, outcome: transitions.DeliverResult, now_s: float) -> None:
        self._send_message(outcome)
        reason = outcome.reason
        if reason is None:
            self._offloaded_at_s = now_s
            if self._logged_reasons:
                self._logged_reasons = ()
                _logger.info("frames are offloaded again")
        elif reason not in self._logged_reasons and now_s > self._offloaded_at_s + _LOCAL_MESSAGE_DELAY_S:
            self._logged_reasons += (reason,)
            _logger.warning("frames are not offloaded: %s", reason)

    async def _maintain_session(self, minimum_version: int) -> None:
        await self._account.has_grant.wait()
        await self._link.maintain_session(minimum_version)
