"""An edge's part in training: it serves models, passes on invitations, and sums its district's uploads."""

import math
import time
from collections.abc import Awaitable, Callable, Collection, Mapping

from dpsplit.common.errors import ConflictError, UnavailableError
from dpsplit.detector.model import Model
from dpsplit.edge.district_sum import DistrictSum
from dpsplit.edge.model_cache import ModelCache
from dpsplit.privacy.aggregation.field import encode_elements
from dpsplit.privacy.aggregation.masking import VerifiedRound
from dpsplit.protocol import round_messages
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.messages import GET_MODEL, Empty
from dpsplit.protocol.round_messages import (
    RoundAnnouncement,
    SumUploadsRequest,
    SyncEdgeRequest,
    SyncEdgeResponse,
    Upload,
)
from dpsplit.transport.rpc_server import Handlers
from dpsplit.transport.runtime import Runtime

# The leader calls every edge at least once a second, and 40 times per round interval. After this long without a call,
# or this fraction of the interval, it has probably given up the edge's uploads.
_MAX_SYNC_AGE_S = 3.0
_MAX_SYNC_AGE_FRACTION = 0.1


class EdgeFederation:
    """Follows the highest round that any coordinator has named, so a stale coordinator cannot reopen an ended one."""

    def __init__(
        self,
        runtime: Runtime,
        *,
        get_online_devices: Callable[[], Collection[str]],
        on_model: Callable[[int, Model], Awaitable[None]],
        on_invitations: Callable[[], None],
        get_update_limits: Callable[[], Mapping[str, int]] = dict,
    ) -> None:
        self._runtime = runtime
        self._get_online_devices = get_online_devices
        self._get_update_limits = get_update_limits
        self._on_invitations = on_invitations
        self.models = ModelCache(runtime, on_model)
        self._round_number = 0
        self._synced_at_s = -math.inf
        self._district_sum: DistrictSum | None = None
        self.handlers: Handlers = {
            GET_MODEL: self.models.get_model,
            round_messages.GET_ROUND: self._get_round,
            round_messages.SEND_UPLOAD: self._receive_upload,
            round_messages.CONFIRM_UPLOAD: self._confirm_upload,
            round_messages.SYNC_EDGE: self._sync_round,
            round_messages.SUM_UPLOADS: self._sum_uploads,
        }

    def get_invited_round(self, device_id: str) -> int:
        return self._round_number if self._district_sum and device_id in self._district_sum.invited_ids else 0

    async def _sync_round(self, caller: Identity, request: SyncEdgeRequest) -> SyncEdgeResponse:
        previous_sum, announcement = self._district_sum, request.announcement
        self.models.observe_registry(request.latest_version, is_parent=announcement is not None)
        if request.round_number > self._round_number and announcement:
            self._district_sum = DistrictSum(
                VerifiedRound(announcement.parameters, self._runtime.credentials.trust),
                max_size_bytes=self._runtime.configuration.rounds.max_edge_upload_bytes,
            )
        elif request.round_number >= self._round_number and not announcement:
            self._district_sum = None
        self._round_number = max(self._round_number, request.round_number)
        district_sum = self._district_sum if request.round_number == self._round_number else None
        all_limits = {} if request.omits_devices else self._get_update_limits()
        limits = {name: limit for name, limit in all_limits.items() if limit < request.max_update_cost}
        response = SyncEdgeResponse(
            b"", [] if request.omits_devices else list(self._get_online_devices()), [], [], limits
        )
        if district_sum and announcement:
            self._synced_at_s = time.monotonic()
            district_sum.apply_announcement(announcement, request.invited_ids)
            uploads = district_sum.list_uploads(request.header_count if request.edge_epoch == district_sum.epoch else 0)
            response = SyncEdgeResponse(
                district_sum.epoch, response.online_ids, uploads, list(district_sum.rejected_ids), limits
            )
        if self._district_sum is not previous_sum or (district_sum and request.invited_ids):
            self._on_invitations()
        return response

    async def _get_round(self, caller: Identity, round_number: int) -> RoundAnnouncement:
        district_sum = self._get_district_sum(round_number)
        district_sum.check_invitation(caller.name)
        return district_sum.build_announcement()

    async def _receive_upload(self, caller: Identity, upload: Upload) -> Empty:
        district_sum = self._get_district_sum(upload.round_number)
        await district_sum.add_upload(caller.name, upload)
        district_sum.uploader_keys[caller.name] = caller.key_digest
        return Empty()

    async def _confirm_upload(self, caller: Identity, round_number: int) -> Empty:
        """A datagram call proves only the caller's key, so every other key gets the same answer, whatever its name."""
        if self._get_district_sum(round_number).uploader_keys.get(caller.name) != caller.key_digest:
            raise UnavailableError(f"this edge holds no upload from this key in round {round_number}")
        max_age_s = min(_MAX_SYNC_AGE_S, _MAX_SYNC_AGE_FRACTION * self._runtime.configuration.rounds.interval_s)
        if time.monotonic() >= self._synced_at_s + max_age_s:
            raise UnavailableError(f"no coordinator has called this edge for {max_age_s:g} s")
        return Empty()

    async def _sum_uploads(self, caller: Identity, request: SumUploadsRequest) -> bytes:
        return encode_elements(await self._get_district_sum(request.round_number).sum_uploads(request.device_ids))

    def _get_district_sum(self, round_number: int) -> DistrictSum:
        if round_number > self._round_number:
            raise UnavailableError(f"no coordinator has announced round {round_number} to this edge yet")
        if round_number < self._round_number or self._district_sum is None:
            raise ConflictError(f"round {round_number} takes no more uploads")
        return self._district_sum
