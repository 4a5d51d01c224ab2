"""The leader's loop. Each pass reads the round record and takes the one step that follows from it.

So a restart, a failover and a commit with an unknown outcome are all the same case: the next pass continues.
"""

import asyncio
import contextlib
import logging
import time
from typing import Any

from msgspec.structs import replace

from dpsplit.accountant.records import sample_training_budgets
from dpsplit.common.errors import (
    ConflictError,
    DpsplitError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.common.tasks import run_concurrently
from dpsplit.detector.model import Model
from dpsplit.privacy.aggregation import events, round_state
from dpsplit.privacy.aggregation.field import decode_elements
from dpsplit.privacy.aggregation.masking import VerifiedRound, build_manifest, build_mechanism, unmask_sum
from dpsplit.privacy.aggregation.round_state import FixedSum
from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty, RoundParameters
from dpsplit.protocol.round_messages import (
    GET_HELPER_STATE,
    GET_MASK_SUM,
    MAX_LISTED_REJECTION_COUNT,
    HeaderList,
    RoundOutcome,
)
from dpsplit.protocol.signatures import Signed, Signer, verify_statement
from dpsplit.rounds.coordinator.absences import update_absences
from dpsplit.rounds.coordinator.collector import Collector
from dpsplit.rounds.coordinator.districts import Districts, OpenRound
from dpsplit.rounds.coordinator.model_builder import ModelBuilder
from dpsplit.rounds.coordinator.model_cache import ModelCache
from dpsplit.rounds.coordinator.planning import (
    MIN_UPDATE_COST,
    compute_closing_time,
    compute_max_helper_outage,
    compute_poll_interval,
    count_candidates,
    plan_round,
)
from dpsplit.rounds.coordinator.registry import Candidate, Registry
from dpsplit.rounds.coordinator.replacement_log import ReplacementLog
from dpsplit.rounds.coordinator.round_backoff import RoundBackoff
from dpsplit.rounds.coordinator.round_log import RoundLog, StoredRound, build_transition
from dpsplit.rounds.coordinator.store_space import StoreSpace
from dpsplit.store.interface import Store
from dpsplit.store.records import read_restore_marker
from dpsplit.transport.runtime import Runtime

OPERATOR_ABORT_PREFIX = "an operator"
_RETRY_DELAY_S = 0.2
_MAX_STEP_DURATION_S = 300
_MAX_WAIT_S = 60  # of steps that keep failing, before the leader is unhealthy
_ANSWER_TIMEOUT_S = 5
_ANSWER_TIMEOUT_PER_UPLOAD_S = 0.001

_logger = logging.getLogger(__name__)


class Leader:
    def __init__(self, runtime: Runtime, store: Store, builder: ModelBuilder, models: ModelCache) -> None:
        self.idle_reason = ""
        self._runtime = runtime
        self._settings = runtime.configuration.rounds
        self._store = store
        self._builder = builder
        self._signer = Signer(runtime.credentials)
        self._registry = Registry(store, runtime.credentials)
        self._log = RoundLog(store)
        self._replacements = ReplacementLog(store)
        self._helpers = runtime.fleet.get_endpoints(Role.AGGREGATION_HELPER)
        self._districts = Districts(runtime)
        self._space = StoreSpace(runtime)
        self._collector: Collector | None = None
        self._cleaned_round = 0
        self._planned_parameters: Signed | None = None
        self._opened_rounds: asyncio.Queue[StoredRound] = asyncio.Queue()
        self._models = models
        self._step_started_at_s = time.monotonic()
        self._step_error, self._step_failed_at_s = "", 0.0
        self._helper_failed_at_s: float | None = None
        self._refused_close_s: float | None = None
        self._backoff, self._backoff_reason = RoundBackoff(self._settings.interval_s), ""

    @property
    def upload_count(self) -> int:
        return len(self._collector.open_round.table.valid_headers) if self._collector else 0

    def check_progress(self) -> None:
        if (duration_s := time.monotonic() - self._step_started_at_s) > _MAX_STEP_DURATION_S:
            raise UnavailableError(f"the leader has been in one step of a round for {duration_s:.0f} s")
        if self._step_error and time.monotonic() - self._step_failed_at_s > _MAX_WAIT_S:
            raise UnavailableError(f"rounds are waiting: {self._step_error}")
        if self._space.problem:
            raise UnavailableError(self._space.problem)
        if self._backoff_reason and self._backoff_reason == self.idle_reason:
            raise UnavailableError(self._backoff_reason)

    def list_warnings(self) -> list[str]:
        """Describe what the leader cannot reach, which a monitor on another link may not notice."""
        warnings = [
            f"the leading coordinator cannot reach edge {name}" for name in self._districts.list_unreachable_edges()
        ]
        return warnings + ([f"rounds are waiting: {self._step_error}"] if self._step_error else [])

    async def lead_rounds(self) -> None:
        await run_concurrently(
            self._districts.follow_edges(), self._space.poll_members(), self._run_rounds(), self._prepare_closes()
        )

    async def _prepare_closes(self) -> None:
        """Compute the public gradients while a round is open. After a failure, the close computes them."""
        while True:
            opened = await self._opened_rounds.get()
            with contextlib.suppress(DpsplitError):
                parent = await self._prepare_model(opened.parameters.parent_version)
                await asyncio.to_thread(self._builder.compute_anchor_gradients, parent, opened.record.ordinal - 1)

    async def _run_rounds(self) -> None:
        while True:
            self._step_started_at_s = time.monotonic()
            try:
                await self._advance_round()
                self._step_error = ""
            except DpsplitError as error:
                if not self._step_error:
                    self._step_failed_at_s = time.monotonic()
                if str(error) != self._step_error:
                    _logger.warning("rounds are waiting: %s", error)
                self.idle_reason = self._step_error = str(error)
                await asyncio.sleep(_RETRY_DELAY_S)

    async def _advance_round(self) -> None:
        current, latest_version, marker = await asyncio.gather(
            self._log.read_round(), self._registry.read_latest_version(), read_restore_marker(self._store)
        )
        if current and not current.record.has_ended and current.record.round_number < marker.min_round_number:
            await self._abort_round(current, "the store was restored from a backup of this round")
            return
        if current and current.record.state == "committed":
            self._backoff.record_commit()
        if current is None or current.record.state != "open":
            self._collector = None
            self._districts.announce_state(latest_version, current.record.round_number if current else 0, None)
        if latest_version < marker.min_version:
            raise UnavailableError(f"version {marker.min_version}, the first after a restore, is not committed yet")
        if current is None or current.record.has_ended:
            self._helper_failed_at_s = None
            self.idle_reason = await self._open_round(current, latest_version, marker.min_round_number)
            if self.idle_reason:
                await asyncio.sleep(compute_poll_interval(self._settings.interval_s))
        elif latest_version != current.parameters.parent_version:
            await self._abort_round(
                current, f"{OPERATOR_ABORT_PREFIX} committed version {latest_version} during the round"
            )
        elif current.record.format_version < round_state.FORMAT_VERSION:
            await self._abort_round(current, "it was opened before an upgrade")
        elif current.record.state == "open":
            await self._advance_open_round(current)
        else:
            try:
                await self._commit_round(current)
            except InvalidInputError as error:  # such as an unreadable image of rounds.validation_data
                await self._handle_helper_failure(current, error, "its version cannot be built")

    async def _open_round(self, previous: StoredRound | None, latest_version: int, min_round_number: int) -> str:
        """Open a round and return "", or return the reason why it could not commit or must not run."""
        interval_s = self._settings.interval_s
        if previous and previous.record.round_number != self._cleaned_round:
            await self._log.delete_blobs(previous.record)
            await self._replacements.delete_rounds(previous.record.round_number)
            self._cleaned_round = previous.record.round_number
        if self._space.problem:
            return self._space.problem
        if shortage := self._describe_device_shortage():
            return shortage
        parent = await self._prepare_model(latest_version)
        if error_text := self._runtime.fleet.source_error:  # without an accountant, no device could be charged
            raise UnavailableError(error_text)
        if self._runtime.fleet.statement.is_training_paused:
            return "an operator has paused the rounds"
        helper = await self._runtime.client.call_method(self._helpers[0], GET_HELPER_STATE, Empty())
        wall_time_s = self._runtime.get_wall_time_s()
        closes_at_s = compute_closing_time(wall_time_s, interval_s)
        if closes_at_s is None or closes_at_s == self._refused_close_s or (previous is None and wall_time_s < 0):
            if self._backoff_reason:  # The delay may have ended since the last plan.
                number = self._runtime.fleet.statement.number
                self._backoff_reason = self._backoff.describe_delay(present_count=0, statement_number=number)
            return self._backoff_reason or "the next round opens at the next multiple of rounds.interval_s"
        finished_round_count = previous.record.ordinal if previous else 0
        round_number = max(
            min_round_number, helper.answered_round + 1, previous.record.round_number + 1 if previous else 1
        )
        absences = await self._log.read_absences(previous.record) if previous else {}
        update_limits = self._districts.get_update_limits()
        capable_ids = [device_id for device_id, limit in update_limits.items() if limit >= MIN_UPDATE_COST]
        candidate_count = count_candidates(self._settings.max_invited_count)
        budgets = await sample_training_budgets(
            self._store, capable_ids, min_budget=MIN_UPDATE_COST, payer_count=candidate_count
        )
        plan = plan_round(
            budgets,
            settings=self._settings,
            finished_round_count=finished_round_count,
            max_update_cost=self._districts.max_update_cost,
            update_limits=update_limits,
            absences=absences,
            sampled_fraction=len(budgets) / max(1, len(capable_ids)),
        )
        if plan is None:
            await asyncio.sleep(interval_s / 10)  # limits the reads of every account
            return f"fewer than {MIN_CONTRIBUTOR_COUNT} of the online devices have training budget left"
        self._backoff_reason = self._backoff.describe_delay(
            present_count=len(plan.invited_ids - absences.keys()), statement_number=self._runtime.fleet.statement.number
        )
        if self._backoff_reason:
            self.idle_reason = self._backoff_reason
            await asyncio.sleep(interval_s / 10)
            return self._backoff_reason
        if closes_at_s != compute_closing_time(self._runtime.get_wall_time_s(), interval_s):
            return "the round's time passed while it was planned"
        parameters = RoundParameters(
            round_number=round_number,
            parent_version=latest_version,
            parent_digest=parent.digest,
            value_count=len(parent.get_trainable_vector()),
            clip_norm=self._settings.clip_norm,
            noise_multiplier=plan.noise_multiplier,
            planned_count=len(plan.invited_ids),
            helper_epoch=helper.epoch,
        )
        record = round_state.RoundRecord(
            round_number=parameters.round_number,
            state="open",
            parameters=self._signer.sign_statement(parameters),
            closes_at_s=closes_at_s,
            blob_digest=await self._log.write_blob(parameters.round_number, encode_message(plan.invited_ids)),
            invited_count=len(plan.invited_ids),
        )
        if self._runtime.fleet.statement.is_training_paused:  # reading the accounts can take seconds
            return "an operator has paused the rounds"
        self._planned_parameters = record.parameters
        record = round_state.open_round(previous.record if previous else None, record)
        await self._log.commit_transition(previous, record)
        self._runtime.emit_event(
            events.RoundOpened(parameters.round_number, parameters=parameters, invited_count=record.invited_count)
        )
        return ""

    def _describe_device_shortage(self) -> str:
        if self._districts.has_large_district(MIN_CONTRIBUTOR_COUNT):
            return ""
        update_limits = self._districts.get_update_limits()
        if len(update_limits) < MIN_CONTRIBUTOR_COUNT:
            return f"{len(update_limits)} devices are online, and a round needs {MIN_CONTRIBUTOR_COUNT}"
        if (capable_count := sum(map(bool, update_limits.values()))) < MIN_CONTRIBUTOR_COUNT:
            return (
                f"{capable_count} of {len(update_limits)} online devices have video and a configuration that allows "
                f"rounds, and a round needs {MIN_CONTRIBUTOR_COUNT}"
            )
        return ""

    async def _advance_open_round(self, current: StoredRound) -> None:
        record = current.record
        if self._collector is None or self._collector.open_round.round.signed_parameters != record.parameters:
            try:
                invited_ids = decode_message(await self._log.read_blob(record), list[str])
                verified_round = VerifiedRound(record.parameters, self._runtime.credentials.trust)
            except (InvalidInputError, NotFoundError, PermissionDeniedError) as error:
                await self._abort_round(current, f"it cannot be verified, as after a rotation of the keys: {error}")
                return
            is_own_round = record.parameters == self._planned_parameters
            absences = await self._log.read_absences(record)
            invited_ids += await self._replacements.read_devices(record.round_number, len(invited_ids))
            if is_own_round and self._runtime.fleet.statement.is_training_paused:  # No edge knows of the round yet.
                await self._abort_round(current, f"{OPERATOR_ABORT_PREFIX} paused the rounds before it was announced")
                return
            # From here on the monotonic clock times the round, so a step of the wall clock cannot prolong it.
            remaining_s = min(record.closes_at_s - self._runtime.get_wall_time_s(), self._settings.interval_s)
            open_round = OpenRound(verified_round, time.monotonic() + remaining_s, invited_ids)
            self._collector = Collector(
                self._runtime, self._districts, open_round, self._store, absences, self._replacements
            )
            self._opened_rounds.put_nowait(current)
        collector, self.idle_reason = self._collector, ""
        self._districts.announce_state(current.parameters.parent_version, record.round_number, collector.open_round)
        is_collecting = collector.open_round.remaining_s > 0
        try:
            if is_collecting:
                await collector.advance_collection()
                return
            fixed_sum = await collector.sum_districts()
        except ConflictError as error:
            self._refused_close_s = record.closes_at_s  # A restore charges for one round per interval.
            await self._abort_round(current, f"the aggregation helper refused the round: {error}")
            return
        except DpsplitError as error:
            if is_collecting:
                raise
            await self._handle_helper_failure(current, error)
            return
        current = await self._record_participation(current, collector.open_round)
        if fixed_sum is None:
            upload_count = len(collector.open_round.table.summed_ids)
            reason = f"{upload_count} valid uploads arrived, and a round needs {MIN_CONTRIBUTOR_COUNT}"
            table = collector.open_round.table
            lacks_uploads = len(table.valid_headers) < MIN_CONTRIBUTOR_COUNT
            await self._abort_round(current, reason, table.list_rejected_ids(), lacks_uploads=lacks_uploads)
            return
        self._helper_failed_at_s = None
        blob_digest = await self._log.write_blob(
            record.round_number, encode_message(self._signer.sign_statement(fixed_sum))
        )
        await self._log.commit_transition(current, round_state.fix_manifest(current.record, fixed_sum, blob_digest))
        device_ids = [header.device_id for header in fixed_sum.headers]
        self._runtime.emit_event(events.ManifestFixed(record.round_number, device_ids=device_ids))

    async def _record_participation(self, current: StoredRound, open_round: OpenRound) -> StoredRound:
        """Return `current` with the fields that its next transition stores."""
        absences = update_absences(
            await self._log.read_absences(current.record),
            invited_ids=open_round.invited_ids,
            uploaded_ids=open_round.table.valid_headers,
            finished_round_count=current.record.ordinal,
        )
        record = replace(
            current.record,
            invited_count=len(open_round.table.valid_headers.keys() | open_round.invited_ids),
            absence_blob=await self._log.write_absences(current.record.round_number, absences),
        )
        return StoredRound(record, current.revision)

    async def _commit_round(self, current: StoredRound) -> None:
        record, parameters = current.record, current.parameters
        try:
            signed_sum = decode_message(await self._log.read_blob(record), Signed)
            fixed_sum = verify_statement(signed_sum, FixedSum, self._runtime.credentials.trust)
        except (InvalidInputError, NotFoundError, PermissionDeniedError) as error:
            await self._abort_round(current, f"its sum in the store was not written by a coordinator: {error}")
            return
        device_ids = [header.device_id for header in fixed_sum.headers]
        try:
            answer = await self._runtime.client.call_method(
                self._helpers[0],
                GET_MASK_SUM,
                HeaderList(record.parameters, fixed_sum.headers),
                timeout_s=_ANSWER_TIMEOUT_S + _ANSWER_TIMEOUT_PER_UPLOAD_S * len(device_ids),
            )
            mask_sum = decode_elements(answer, parameters.value_count)
        except (ConflictError, PermissionDeniedError) as error:
            await self._abort_round(current, f"the aggregation helper refused the manifest: {error}")
            return
        except DpsplitError as error:
            await self._handle_helper_failure(current, error)
            return
        steps = unmask_sum(decode_elements(fixed_sum.masked_sum, parameters.value_count), mask_sum)
        self._runtime.emit_event(
            events.SumUnmasked(record.round_number, parameters=parameters, device_ids=device_ids, values=steps)
        )
        parent_record = await self._registry.read_version(parameters.parent_version)
        parent = await self._prepare_model(parameters.parent_version)
        trained = await asyncio.to_thread(
            self._builder.apply_sum,
            steps,
            contributor_count=len(device_ids),
            mechanism=build_mechanism(parameters),
            parent=parent,
            round_index=record.ordinal - 1,
        )
        candidate = Candidate(
            parent_version=parameters.parent_version,
            content=trained.model.content,
            origin="round",
            base_version=parent_record.base_version,
            round_number=record.round_number,
            manifest=build_manifest(record.parameters, fixed_sum.headers),
        )
        version = parameters.parent_version + 1
        outcome = self._build_outcome(
            current, fixed_sum.rejected_ids, state="committed", version=version, step_fraction=trained.step_fraction
        )
        transition = build_transition(current, round_state.commit_round(record), outcome)
        if await self._registry.commit_version(candidate, outcome.ended_at_s, transition):
            self._report_rejections(record.round_number, fixed_sum.rejected_ids)
            _logger.info("round %d committed version %d of %d devices", record.round_number, version, len(device_ids))
            event = events.VersionCommitted(record.round_number, version, trained.model.digest, len(device_ids))
            self._runtime.emit_event(event)

    async def _prepare_model(self, version: int) -> Model:
        """Return the model of `version`, with its validation losses cached."""
        model = await self._models.load_model(version)
        await asyncio.to_thread(self._builder.prepare_round, model)
        return model

    async def _handle_helper_failure(
        self, current: StoredRound, error: DpsplitError, cause: str = "the aggregation helper is unavailable"
    ) -> None:
        """The devices have paid for their uploads, so the round waits for a while before it gives them up."""
        self._helper_failed_at_s = self._helper_failed_at_s or time.monotonic()
        if time.monotonic() - self._helper_failed_at_s < compute_max_helper_outage(self._settings.interval_s):
            raise error
        await self._abort_round(current, f"{cause}: {error}")

    async def _abort_round(
        self, current: StoredRound, reason: str, rejected_ids: tuple[str, ...] = (), *, lacks_uploads: bool = False
    ) -> None:
        outcome = self._build_outcome(current, rejected_ids, state="aborted", reason=reason[:400])
        await self._log.commit_transition(current, round_state.abort_round(current.record), outcome)
        if not reason.startswith(OPERATOR_ABORT_PREFIX):
            number = self._runtime.fleet.statement.number
            self._backoff.record_abort(outcome.reason, lacks_uploads=lacks_uploads, statement_number=number)
        self._report_rejections(outcome.round_number, rejected_ids)
        _logger.warning("round %d aborted: %s", outcome.round_number, reason)
        self._runtime.emit_event(events.RoundAborted(outcome.round_number, reason=reason))

    def _build_outcome(self, current: StoredRound, rejected_ids: tuple[str, ...], **fields: Any) -> RoundOutcome:
        return RoundOutcome(
            round_number=current.record.round_number,
            ended_at_s=self._runtime.get_wall_time_s(),
            noise_multiplier=current.parameters.noise_multiplier,
            invited_count=current.record.invited_count,
            contributor_count=current.record.contributor_count,
            rejected_count=len(rejected_ids),
            rejected_ids=rejected_ids[:MAX_LISTED_REJECTION_COUNT],
            **fields,
        )

    def _report_rejections(self, round_number: int, device_ids: tuple[str, ...]) -> None:
        if device_ids:
            _logger.warning("round %d dropped the invalid uploads of %s", round_number, ", ".join(device_ids))
            self._runtime.emit_event(events.UploadsRejected(round_number, device_ids=list(device_ids)))
