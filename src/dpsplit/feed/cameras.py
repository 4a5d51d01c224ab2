"""The state and alerts of every camera, from its account and the edges' summaries. Nothing here does I/O."""

import collections
from collections.abc import Iterable
from dataclasses import dataclass
from typing import get_args

from msgspec import Struct

from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.accounting import convert_cost_to_rho
from dpsplit.protocol.account_messages import DeviceRecord
from dpsplit.protocol.control_room_messages import (
    Alert,
    AlertKind,
    CamerasRequest,
    CamerasResponse,
    CameraState,
    CameraStatus,
)
from dpsplit.protocol.feed_messages import SUMMARY_INTERVAL_S, StreamSummary, ViewState
from dpsplit.transport.credentials import EXPIRY_WARNING_DAYS

SILENCE_TIMEOUT_S = 4 * SUMMARY_INTERVAL_S
# A fixed camera samples its reference only from frames that it releases, and sees little for a time after a gap.
_MAX_GAP_S, _REFILL_DURATION_S = 10, 25
_SAVE_INTERVAL_S = 60
_DAY_S = 86400
ALERT_DESCRIPTIONS: dict[AlertKind, str] = {
    "covered": "The whole picture was replaced: the camera may be covered, blinded or dark. Nothing is counted.",
    "moved": "The whole view changed: the camera may have been moved. Check its lines, zones and calibration.",
    "silent": "No release arrives from the camera.",
    "exhausted": "The privacy budget is spent. The camera detects on its own, and has no feed.",
    "certificate": f"The certificate has expired, or expires within {EXPIRY_WARNING_DAYS} days.",
}


class CameraRecord(Struct, omit_defaults=True):
    """What the database keeps of a camera."""

    edge: str | None = None
    camera_type: str | None = None
    aspect_ratio: float | None = None
    fps: float = 1.0
    model_version: int = 0
    summary_time_s: float = 0.0
    last_release_time_s: float = 0.0
    idle_reason: str = ""
    is_closed: bool = False
    view_state: ViewState = "clear"  # outlasts the releases that show it, because the reference absorbs any new view
    alert_times_s: dict[AlertKind, float] = {}
    acknowledged_kinds: frozenset[AlertKind] = frozenset()
    stream_id: int = 0
    resumed_at_s: float = 0.0

    def get_gap_state(self) -> tuple[int, float, bool]:
        """Return the values whose changes are saved at once. Saved times may be `_SAVE_INTERVAL_S` old."""
        return self.stream_id, self.resumed_at_s, self.summary_time_s - self.last_release_time_s > _MAX_GAP_S


@dataclass(slots=True)
class Camera:
    record: CameraRecord
    account: DeviceRecord | None = None
    state: CameraState = "never_seen"
    first_summary_time_s: float = 0.0
    releases_per_s: float = 0.0
    is_view_change_acknowledged: bool = False
    saved_at_s: float = 0.0


class CameraTable:
    """`changed_ids` and `changed_alert_ids` name the cameras whose records and alerts the caller has yet to store."""

    def __init__(self, records: dict[str, CameraRecord], now_s: float) -> None:
        self.cameras = {device_id: Camera(record) for device_id, record in records.items()}
        self.changed_ids: set[str] = set()
        self.changed_alert_ids: set[str] = set()
        self.accounts_problem: str | None = "The accounts have not been read yet."
        self._start_time_s = now_s

    def set_accounts(self, accounts: Iterable[DeviceRecord], now_s: float) -> None:
        for account in accounts:
            camera = self._get_camera(account.device_id)
            camera.account = account
            camera.state = _find_state(camera, now_s)

    def add_summary(self, edge_name: str, summary: StreamSummary, now_s: float) -> bool:
        """Return whether the camera can see. The stream with the newest release describes a camera that has two."""
        camera = self._get_camera(summary.device_id)
        record, gap_state = camera.record, camera.record.get_gap_state()
        continues_saved_stream = not camera.first_summary_time_s and summary.stream_id == record.stream_id
        previous_time_s = record.summary_time_s if continues_saved_stream else summary.time_s - summary.duration_s
        camera.first_summary_time_s = camera.first_summary_time_s or now_s
        if description := summary.camera:
            record.camera_type, record.fps = description.camera_type, description.fps
            record.aspect_ratio = description.frame_width * description.pixel_aspect_ratio / description.frame_height
        if description or abs(now_s - camera.saved_at_s) > _SAVE_INTERVAL_S:
            camera.saved_at_s = now_s
            self.changed_ids.add(summary.device_id)
        if (
            summary.stream_id == record.stream_id
            or summary.last_release_time_s >= record.last_release_time_s
            or summary.time_s > record.summary_time_s + (0 if record.is_closed else 2 * SUMMARY_INTERVAL_S)
            or record.last_release_time_s > now_s + SILENCE_TIMEOUT_S  # the clock has stepped back
        ):
            record.stream_id, record.edge, record.summary_time_s = summary.stream_id, edge_name, summary.time_s
            gap_s = previous_time_s - (record.last_release_time_s or summary.time_s)
            if (
                summary.last_release_time_s > record.last_release_time_s
                and gap_s > _MAX_GAP_S
                and record.camera_type == "fixed"
            ):
                record.resumed_at_s = summary.time_s
            record.last_release_time_s = summary.last_release_time_s or record.last_release_time_s
            record.model_version, record.idle_reason = (
                summary.model_version or record.model_version,
                summary.idle_reason,
            )
            record.is_closed = summary.is_closed
            if summary.duration_s >= 1:
                camera.releases_per_s = summary.frame_count / summary.duration_s
            if summary.frame_count:
                _update_view_state(camera, summary)
            camera.state = _find_state(camera, now_s)
        if record.get_gap_state() != gap_state:
            self.changed_ids.add(summary.device_id)
        return record.view_state != "covered" and not self.is_refilling(summary.device_id, summary.time_s)

    def is_refilling(self, device_id: str, time_s: float) -> bool:
        """Return whether the summary interval of `time_s` is missing, with its crossings, because it follows a gap."""
        if not (camera := self.cameras.get(device_id)) or not camera.record.resumed_at_s:
            return False
        return 0 <= time_s - camera.record.resumed_at_s // SUMMARY_INTERVAL_S * SUMMARY_INTERVAL_S < _REFILL_DURATION_S

    def update_alerts(self, now_s: float) -> None:
        """After the service's start, the edges get time to report before a camera becomes silent."""
        is_starting = 0 <= now_s - self._start_time_s < SILENCE_TIMEOUT_S
        max_expiry_s = now_s + EXPIRY_WARNING_DAYS * _DAY_S
        for device_id, camera in self.cameras.items():
            record, account, kinds = camera.record, camera.account, set[AlertKind]()
            camera.state = state = _find_state(camera, now_s)
            if state == "exhausted":
                kinds.add("exhausted")
            elif _is_silent(camera, now_s) and (not is_starting or "silent" in record.alert_times_s):
                kinds.add("silent")
            if state != "revoked":
                if record.view_state != "clear":
                    kinds.add(record.view_state)
                if account and (account.certificate_expires_at_s or max_expiry_s) < max_expiry_s:
                    kinds.add("certificate")
            if kinds != record.alert_times_s.keys():
                record.alert_times_s = {kind: record.alert_times_s.get(kind, now_s) for kind in sorted(kinds)}
                record.acknowledged_kinds &= kinds
                self.changed_ids.add(device_id)
                self.changed_alert_ids.add(device_id)

    def acknowledge_alerts(self, device_id: str) -> None:
        """End a view alert, and hide each other alert until its cause has ended."""
        camera = self.cameras[device_id]
        camera.is_view_change_acknowledged = camera.record.view_state != "clear"
        camera.record.acknowledged_kinds, camera.record.view_state = frozenset(camera.record.alert_times_s), "clear"
        self.changed_ids.add(device_id)

    def list_cameras(self, request: CamerasRequest, now_s: float) -> CamerasResponse:
        if unknown_ids := set(request.device_ids or ()) - self.cameras.keys():
            raise InvalidInputError(f"device {min(unknown_ids)} is not enrolled")
        device_ids = sorted(self.cameras if request.device_ids is None else set(request.device_ids))
        if request.has_alert:
            device_ids = [device_id for device_id in device_ids if list_alert_kinds(self.cameras[device_id])]
        for word in request.search.casefold().split():
            device_ids = [
                device_id for device_id in device_ids if _matches_word(device_id, self.cameras[device_id], word)
            ]
        page = device_ids[request.offset : request.offset + request.limit]
        statuses = [_describe_camera(device_id, self.cameras[device_id], now_s) for device_id in page]
        return CamerasResponse(statuses, len(device_ids), *self.count_cameras(), self.accounts_problem)

    def count_cameras(self) -> tuple[dict[CameraState, int], dict[AlertKind, int]]:
        states = collections.Counter([camera.state for camera in self.cameras.values()])
        alerted = [camera for camera in self.cameras.values() if camera.record.alert_times_s]
        alerts = collections.Counter(kind for camera in alerted for kind in list_alert_kinds(camera))
        return {name: states[name] for name in get_args(CameraState)}, {
            name: alerts[name] for name in ALERT_DESCRIPTIONS
        }

    def _get_camera(self, device_id: str) -> Camera:
        return self.cameras.get(device_id) or self.cameras.setdefault(device_id, Camera(CameraRecord()))


def list_alert_kinds(camera: Camera) -> list[AlertKind]:
    return [kind for kind in camera.record.alert_times_s if kind not in camera.record.acknowledged_kinds]


def _find_state(camera: Camera, now_s: float) -> CameraState:
    record, account_state = camera.record, camera.account.state if camera.account else None
    if account_state == "revoked":
        return "revoked"
    if now_s - record.last_release_time_s < SILENCE_TIMEOUT_S + 1 / record.fps and record.idle_reason in (
        "",
        "unknown",
    ):
        return "offloading"
    is_connected = not record.is_closed and now_s - record.summary_time_s < SILENCE_TIMEOUT_S
    if account_state == "exhausted" or (is_connected and record.idle_reason == "budget_exhausted"):
        return "exhausted"
    if is_connected:
        return "idle"
    return "silent" if record.summary_time_s or (camera.account and camera.account.feature_spend) else "never_seen"


def _is_silent(camera: Camera, now_s: float) -> bool:
    if camera.state != "idle":
        return camera.state == "silent"
    silence_s = now_s - (camera.record.last_release_time_s or camera.first_summary_time_s)
    return silence_s > SILENCE_TIMEOUT_S and camera.record.idle_reason != "offloading_stopped"


def _update_view_state(camera: Camera, summary: StreamSummary) -> None:
    """Once a covered camera tracks something again, it may still point elsewhere than before."""
    record = camera.record
    if summary.view_state == "clear":
        camera.is_view_change_acknowledged = False
        if record.view_state == "covered" and summary.has_moving_track:
            record.view_state = "moved"
    elif not camera.is_view_change_acknowledged and record.view_state != "covered":
        record.view_state = summary.view_state


def _matches_word(device_id: str, camera: Camera, word: str) -> bool:
    record, settings = camera.record, camera.account.settings if camera.account else None
    return (
        word in device_id.casefold()
        or word in (camera.state, f"state:{camera.state}", record.camera_type, record.edge and record.edge.casefold())
        or (settings is not None and word in (settings.profile, settings.software_version))
        or (word in record.alert_times_s and word not in record.acknowledged_kinds)
    )


def _describe_camera(device_id: str, camera: Camera, now_s: float) -> CameraStatus:
    record, account = camera.record, camera.account
    settings = account.settings if account else None
    days_left = account.forecast_days_left if account else None
    return CameraStatus(
        device_id=device_id,
        state=camera.state,
        idle_reason=(record.idle_reason or "unknown") if camera.state == "idle" else None,
        alerts=[Alert(kind, record.alert_times_s[kind], ALERT_DESCRIPTIONS[kind]) for kind in list_alert_kinds(camera)],
        last_release_at_s=record.last_release_time_s or None,
        releases_per_s=round(camera.releases_per_s, 1) if camera.state == "offloading" else 0.0,
        edge=record.edge,
        model_version=record.model_version or None,
        software_version=settings.software_version if settings else None,
        profile=settings.profile if settings else None,
        camera_type=record.camera_type,
        aspect_ratio=record.aspect_ratio,
        certificate_expires_at_s=account.certificate_expires_at_s if account else None,
        feature_rho_spent=convert_cost_to_rho(account.feature_spend) if account else None,
        feature_rho=convert_cost_to_rho(account.feature_budget) if account else None,
        runs_out_at_s=None if days_left is None else now_s + min(days_left, 365_000) * _DAY_S,
    )
