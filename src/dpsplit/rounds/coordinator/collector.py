"""One open round on the leader: replacements, verification on arrival, and the masked sum at the close."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Collection

import numpy as np

from dpsplit.accountant.records import sample_training_budgets
from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.privacy.accounting import compute_update_cost
from dpsplit.privacy.aggregation import events
from dpsplit.privacy.aggregation.field import PRIME, decode_elements, encode_elements
from dpsplit.privacy.aggregation.round_state import FixedSum
from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT
from dpsplit.protocol.identity import Role
from dpsplit.protocol.round_messages import (
    GET_VERIFIER_SHARES,
    MAX_VERIFIER_SHARE_COUNT,
    SUM_UPLOADS,
    HeaderList,
    StoredUpload,
    SumUploadsRequest,
)
from dpsplit.rounds.coordinator.districts import Districts, OpenRound
from dpsplit.rounds.coordinator.planning import (
    compute_grace_period,
    compute_poll_interval,
    count_candidates,
    count_replacements,
    rank_devices,
)
from dpsplit.rounds.coordinator.replacement_log import ReplacementLog
from dpsplit.store.interface import Store
from dpsplit.transport.runtime import Runtime

_MIN_REPLACEMENT_TIME_FRACTION = 0.3
_VERIFICATION_TIMEOUT_S = 10
_SUM_TIMEOUT_S = 5

_logger = logging.getLogger(__name__)


class Collector:
    """Its state is in memory only. A new leader rebuilds it from the edges and the store. Methods can be repeated."""

    def __init__(
        self,
        runtime: Runtime,
        districts: Districts,
        open_round: OpenRound,
        store: Store,
        absent_ids: Collection[str],
        replacements: ReplacementLog,
    ) -> None:
        self._absent_ids, self._replacements = absent_ids, replacements
        self.open_round = open_round
        self._runtime = runtime
        self._districts = districts
        self._store = store
        self._round, self._table = open_round.round, open_round.table
        self._interval_s = runtime.configuration.rounds.interval_s
        self._budgets: dict[str, int] = {}
        self._masked_sum = np.zeros(self._round.value_count, np.int64)
        self._fixed_sum: FixedSum | None = None

    async def advance_collection(self) -> None:
        """Do one poll interval's work before the close. A slow server does not postpone the close."""
        with contextlib.suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(self.open_round.remaining_s):
                await asyncio.sleep(compute_poll_interval(self._interval_s))
                await self._invite_replacements()
                await self._verify_uploads()

    async def sum_districts(self) -> FixedSum | None:
        """Return the masked sum of the valid uploads, with dropout noise, or None if they are too few.

        While the sum is too small, or lacks uploads of an edge that failed just now, devices get a grace period in
        which to resend. Raise UnavailableError if the aggregation helper does not answer.
        """
        if self._fixed_sum:
            return self._fixed_sum
        table, round_number = self._table, self._round.round_number
        await self._list_uploads()
        self._runtime.emit_event(events.UploadsListed(round_number=round_number, upload_count=len(table.valid_headers)))
        grace_period_s, start_s = compute_grace_period(self._interval_s), time.monotonic()
        while True:
            attempt_s = time.monotonic()
            await asyncio.gather(*(self._sum_district(*assignment) for assignment in table.assign_uploads().items()))
            is_loss_recent = attempt_s < self.open_round.uploads_lost_at_s + grace_period_s
            expected_count = max(MIN_CONTRIBUTOR_COUNT, len(table.valid_headers) if is_loss_recent else 0)
            if len(table.summed_ids) >= expected_count or attempt_s >= start_s + grace_period_s:
                break
            await asyncio.sleep(compute_poll_interval(self._interval_s))
            await self._list_uploads()
        headers = table.list_summed_headers()
        self._runtime.emit_event(events.DistrictsSummed(round_number=round_number, upload_count=len(headers)))
        if len(headers) >= MIN_CONTRIBUTOR_COUNT:
            noise = self._round.mechanism.sample_dropout_noise(contributor_count=len(headers))
            masked_sum = encode_elements((self._masked_sum + noise) % PRIME)
            self._fixed_sum = FixedSum(headers, masked_sum, table.list_rejected_ids())
        return self._fixed_sum

    async def _list_uploads(self) -> None:
        await self._districts.sync_reachable_edges()
        await self._verify_uploads()

    async def _verify_uploads(self) -> None:
        [helper] = self._runtime.fleet.get_endpoints(Role.AGGREGATION_HELPER)
        unverified_uploads = self._table.list_unverified_uploads()
        for start in range(0, len(unverified_uploads), MAX_VERIFIER_SHARE_COUNT):
            uploads = unverified_uploads[start : start + MAX_VERIFIER_SHARE_COUNT]
            request = HeaderList(self._round.signed_parameters, [upload.header for upload in uploads])
            helper_shares = await self._runtime.client.call_method(
                helper, GET_VERIFIER_SHARES, request, timeout_s=_VERIFICATION_TIMEOUT_S
            )
            if len(helper_shares) != len(uploads):
                raise UnavailableError(
                    f"the helper sent {len(helper_shares)} verifier shares for {len(uploads)} uploads"
                )
            verdicts = await asyncio.to_thread(self._compute_verdicts, uploads, helper_shares)
            for header, is_valid in zip(request.headers, verdicts, strict=True):
                self._table.record_verdict(header, is_valid=is_valid)

    def _compute_verdicts(self, uploads: list[StoredUpload], helper_shares: list[bytes]) -> list[bool]:
        return [
            self._round.proof.verify_shares(upload.verifier_share, helper_share, upload.header.commitment)
            for upload, helper_share in zip(uploads, helper_shares, strict=True)
        ]

    async def _sum_district(self, edge_name: str, device_ids: list[str]) -> None:
        edge = self._districts.edges[edge_name]
        request = SumUploadsRequest(self._round.round_number, device_ids)
        try:
            response = await self._runtime.client.call_method(edge, SUM_UPLOADS, request, timeout_s=_SUM_TIMEOUT_S)
            district_sum = decode_elements(response, self._round.value_count)
        except DpsplitError as error:
            _logger.warning("round %d: %s", request.round_number, error)
            self.open_round.remove_edge(edge_name)
            return
        self._table.record_sum(device_ids)
        self._masked_sum = (self._masked_sum + district_sum) % PRIME

    def _select_payers(self, cost: int, selected_ids: set[str] | None = None) -> set[str]:
        """Return the online devices whose configuration allows an upload of `cost`."""
        limits = self._districts.get_update_limits(selected_ids)
        return {device_id for device_id, limit in limits.items() if limit >= cost}

    async def _invite_replacements(self) -> None:
        if self.open_round.remaining_s < _MIN_REPLACEMENT_TIME_FRACTION * self._interval_s:
            return
        if not self._districts.has_called_every_edge():  # After a takeover, the other edges' devices seem offline.
            return
        cost = compute_update_cost(noise_multiplier=self._round.parameters.noise_multiplier)
        invited_ids = set(self.open_round.invited_ids)
        online_ids = self._select_payers(cost, invited_ids)
        replacement_count = count_replacements(
            planned_count=self._round.parameters.planned_count,
            invited_count=len(invited_ids),
            expected_count=len(online_ids.difference(self._absent_ids).union(self._table.valid_headers)),
            max_invited_count=self._runtime.configuration.rounds.max_invited_count,
        )
        if replacement_count:
            spare_ids = self._select_payers(cost) - invited_ids
            self._budgets |= await sample_training_budgets(
                self._store,
                spare_ids.difference(self._budgets),
                min_budget=cost,
                payer_count=count_candidates(replacement_count),
            )
            budgets = {device_id: self._budgets.get(device_id, 0) for device_id in spare_ids}
            ranked_ids = sorted(rank_devices(budgets, cost), key=self._absent_ids.__contains__)
            if ranked_ids:
                self.open_round.invited_ids += await self._replacements.append_devices(
                    self._round.round_number, len(self.open_round.invited_ids), ranked_ids[:replacement_count]
                )
