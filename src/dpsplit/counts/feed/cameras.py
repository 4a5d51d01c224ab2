"""The state and alerts of every camera, from its account and the edges' liveness reports. Nothing here does I/O."""

import bisect
import collections
import copy
import itertools
import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import get_args

from msgspec import Struct, structs

from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.accounting import COST_PER_EPSILON
from dpsplit.protocol.account_messages import DeviceRecord
from dpsplit.protocol.control_room_messages import (
    Alert,
    AlertKind,
    CamerasRequest,
    CamerasResponse,
    CameraState,
    CameraStatus,
)
from dpsplit.protocol.count_messages import FLAGS
from dpsplit.protocol.feed_messages import FLAG_HOLD_S, LIVENESS_INTERVAL_S, NetworkName, StreamLiveness
from dpsplit.protocol.parking import ParkingSchedule
from dpsplit.protocol.timeliness import LocalReason, Timeliness
from dpsplit.transport.credentials import EXPIRY_WARNING_DAYS

SILENCE_TIMEOUT_S = 4 * LIVENESS_INTERVAL_S
_SAVE_INTERVAL_S = 60
_SAVE_STEP_CAMERA_COUNT = 2000  # per call of `update_alerts`
# A large table is swept in parts. Two services then date one alert within LIVENESS_INTERVAL_S of each other.
_SWEEP_DURATION_S = LIVENESS_INTERVAL_S - 1
_MIN_SWEEP_CAMERA_COUNT = 2000  # per call of `update_alerts`
_REPORT_WAIT_S = LIVENESS_INTERVAL_S + 2  # within which the edges report every camera
_LOOKUP_COST_FACTOR = 4  # of a camera by its name, against a pass over the table in its own order
_DAY_S = 86400
_STATE_PREFIX = "state:"  # of a search word that selects exactly one state
_STOPPED_KINDS: tuple[AlertKind, ...] = ("silent", "exhausted", "closed", "outdated")  # any release ends these
LATE_KINDS: dict[LocalReason, AlertKind] = {"link": "slow_link", "edge": "slow_edge", "board": "late_frames"}
_REPORTED_KINDS = frozenset([*FLAGS, *LATE_KINDS.values()])  # each lasts until FLAG_HOLD_S after its last report
ALERT_DESCRIPTIONS: dict[AlertKind, str] = {
    "covered": "The camera is covered, blinded or dark. Its time is missing from the counts.",
    "moved": "The whole view changed: the camera may have been moved. Check its lines, zones and masks.",
    "crowded": "The camera sees more objects than its releases can carry. Its counts are too low, and flagged.",
    "low_level": "The camera's budget allows too low an epsilon for what it sees. Its counts are flagged.",
    "low_frame_rate": "Too few releases per second arrive for tracking. The camera's counts are flagged.",
    "weak_tracks": "Objects are too faint, too many and fast, or hide each other. The counts are too low, and flagged.",
    "slow_board": (
        "The camera's board is too slow or too busy: it runs the small network, which misses most cyclists, "
        "or does not detect in every frame. Its counts are flagged."
    ),
    "slow_link": "Results are local, because the camera's link delays or loses its releases or their replies.",
    "slow_edge": "Results are local, because the camera's edge refuses its releases or answers them too late.",
    "late_frames": (
        "Results are local, because the camera's video is late, has gaps or repeats earlier frames, or its board is "
        "too slow. Only the board's log can tell these apart."
    ),
    "silent": "No release of the camera reaches the feed.",
    "exhausted": "The privacy budget is spent. The camera detects on its own, and has no feed.",
    "closed": "The camera has no budget in epsilon yet, and so no feed. Run `dpsplit budget open`.",
    "outdated": "The camera's software is too old for the servers. It detects on its own until it is upgraded.",
    "certificate": f"The certificate has expired, or expires within {EXPIRY_WARNING_DAYS} days.",
}


class CameraRecord(Struct, omit_defaults=True):
    """What the database keeps of a camera. Its times may be `_SAVE_INTERVAL_S` old."""

    edge: str | None = None
    aspect_ratio: float | None = None
    fps: float = 1.0
    model_version: int = 0
    summary_time_s: float = 0.0
    last_release_time_s: float = 0.0
    idle_reason: str = ""
    is_closed: bool = False
    alert_times_s: dict[AlertKind, float] = {}
    stream_id: int = 0
    moved_at_s: float = 0.0  # when the state `moved` last began
    # Acknowledgements that precede their alert, but have a later time because the clock has stepped back.
    obsolete_acknowledgements: dict[AlertKind, float] = {}
    # `last_release_time_s` before the clock stepped back behind it. It applies again if the clock returns.
    original_release_time_s: float = 0.0


class CameraCopy(Struct, array_like=True):
    """What one feed service knows of a camera from the edges, for another service."""

    record: CameraRecord
    releases_per_s: float
    flag_times_s: dict[AlertKind, float]
    timeliness: Timeliness | None = None
    network: NetworkName | None = None


@dataclass(slots=True)
class Camera:
    record: CameraRecord
    account: DeviceRecord | None = None
    state: CameraState = "never_seen"
    first_summary_time_s: float = 0.0
    releases_per_s: float = 0.0
    timeliness: Timeliness | None = None
    network: NetworkName | None = None
    is_outdated: bool = False  # a server has refused its protocol version, and no edge has reported it since
    flag_times_s: dict[AlertKind, float] = field(default_factory=dict)  # when each was last reported
    acknowledged_at_s: Mapping[AlertKind, float] = field(default_factory=dict)
    schedule: ParkingSchedule | None = None


class CameraTable:
    """`changed_ids` and `changed_alert_ids` name the cameras whose records and alerts the caller has yet to store."""

    def __init__(self, records: dict[str, CameraRecord], now_s: float) -> None:
        self.cameras = {device_id: Camera(record) for device_id, record in records.items()}
        for camera in self.cameras.values():
            camera.flag_times_s = {kind: now_s for kind in camera.record.alert_times_s if kind in _REPORTED_KINDS}
        self._state_counts = collections.Counter[CameraState](never_seen=len(records))
        self.alerted_ids = {device_id for device_id, record in records.items() if record.alert_times_s}
        self.changed_ids: set[str] = set()
        # Routine changes are stored in the order of the names, so that they share the database's pages.
        self._unsaved_ids: set[str] = set()
        self._due_ids: list[str] = []
        self._saved_at_s = now_s
        self._sweep_index = 0
        self._sorted_ids: list[str] = []
        self._profile_words: set[str] = set()  # the profiles and software versions that accounts have had
        self._edge_names = {record.edge for record in records.values() if record.edge}  # likewise
        self.changed_alert_ids: set[str] = set()
        self.new_move_ids = {device_id for device_id, record in records.items() if record.moved_at_s}
        self.move_intervals: dict[str, tuple[float, float]] = {}  # from each camera's move to its acknowledgement
        for device_id in self.new_move_ids:
            self._update_move_interval(device_id)
        self._schedules: Mapping[str, ParkingSchedule] = {}
        self.unreachable_edges: set[str] = set()
        self.accounts_problem: str | None = "The accounts have not been read yet."
        self.resumed_at_s = self._updated_at_s = self._started_at_s = now_s
        for camera in self.cameras.values():
            self._update_state(camera, now_s)

    def is_resuming(self, now_s: float, duration_s: float = SILENCE_TIMEOUT_S) -> bool:
        """Return whether a start, a pause or a step of the clock has ended within `duration_s`."""
        return now_s - self.resumed_at_s < duration_s or abs(now_s - self._updated_at_s) > 2 * LIVENESS_INTERVAL_S

    def has_unconfirmed_silence(self, now_s: float) -> bool:
        """Return whether a camera may be `silent` only because this service has missed its edge's reports."""
        return self._state_counts["silent"] > 0 and self.is_resuming(now_s, _REPORT_WAIT_S)

    def copy_cameras(self, edge_names: Collection[str] | None, now_s: float) -> dict[str, CameraCopy]:
        """Return the cameras that `edge_names` have recently reported, or all that an edge has ever reported."""
        min_time_s = 0 if edge_names is None else now_s - SILENCE_TIMEOUT_S
        return {
            device_id: CameraCopy(
                copy.copy(camera.record),
                camera.releases_per_s,
                dict(camera.flag_times_s),
                camera.timeliness,
                camera.network,
            )
            for device_id, camera in self.cameras.items()
            if camera.record.summary_time_s > min_time_s and (edge_names is None or camera.record.edge in edge_names)
        }

    def merge_cameras(self, copies: Mapping[str, CameraCopy], now_s: float, *, has_missed_time: bool) -> None:
        """Take the copies that are newer. With `has_missed_time`, also take the alerts of those that are as new."""
        for device_id, other in copies.items():
            camera = self._get_camera(device_id)
            record, lag_s = camera.record, other.record.summary_time_s - camera.record.summary_time_s
            if lag_s <= (-2 * LIVENESS_INTERVAL_S if has_missed_time else 0):
                continue
            if lag_s > 0:
                camera.record = structs.replace(other.record, moved_at_s=record.moved_at_s)
                camera.releases_per_s, camera.is_outdated = other.releases_per_s, False
                camera.timeliness = other.timeliness
                camera.network = other.network
                camera.first_summary_time_s = camera.first_summary_time_s or now_s
            alert_times_s, flag_times_s = dict(other.record.alert_times_s), other.flag_times_s
            if record.alert_times_s.get("moved", 0) > alert_times_s.get("moved", 0):  # only an operator ends it
                alert_times_s["moved"] = record.alert_times_s["moved"]
                flag_times_s["moved"] = camera.flag_times_s.get("moved", now_s)
            camera.flag_times_s = flag_times_s
            self._set_alerts(device_id, alert_times_s, previous_times_s=record.alert_times_s)
            (self._unsaved_ids if record.summary_time_s else self.changed_ids).add(device_id)
            self._edge_names.add(camera.record.edge or "")
            self._update_state(camera, now_s)

    def set_accounts(self, accounts: Iterable[DeviceRecord], now_s: float) -> None:
        for account in accounts:
            camera = self._get_camera(account.device_id)
            camera.account = account
            if account.settings:
                self._profile_words.update((account.settings.profile, account.settings.software_version))
            self._update_state(camera, now_s)

    def set_acknowledgements(self, times_s: Mapping[str, Mapping[AlertKind, float]]) -> None:
        for device_id, acknowledged_at_s in times_s.items():
            if acknowledged_at_s or device_id in self.cameras:
                self._get_camera(device_id).acknowledged_at_s = acknowledged_at_s
                self._update_move_interval(device_id)

    def set_schedules(self, schedules: Mapping[str, ParkingSchedule]) -> None:
        """Replace all cameras' schedules."""
        self._schedules = schedules
        for device_id, camera in self.cameras.items():
            camera.schedule = schedules.get(device_id)

    def record_move(self, device_id: str, moved_at_s: float, now_s: float) -> None:
        """Take a start of the state `moved` from a report or from the store. Order and repetition have no effect."""
        camera = self._get_camera(device_id)
        record = camera.record
        if moved_at_s > record.moved_at_s or _is_future(record.moved_at_s, now_s):
            record.moved_at_s = moved_at_s
            self.changed_ids.add(device_id)
            self.new_move_ids.add(device_id)
        self._update_move_interval(device_id, moved_at_s)

    def end_flag(self, device_id: str, kind: AlertKind, ended_at_s: float, now_s: float) -> None:
        """Take a flag's end from a report. If the flag has returned, the next update begins a new alert.

        A later acknowledgement concerns that new alert, which another service has shown.
        """
        if not (camera := self.cameras.get(device_id)) or _is_future(ended_at_s, now_s):
            return
        times_s = camera.record.alert_times_s
        if max(times_s.get(kind, math.inf), camera.acknowledged_at_s.get(kind, 0)) >= ended_at_s:
            return
        if (flag_time_s := camera.flag_times_s.get(kind, 0)) < ended_at_s or flag_time_s == self._started_at_s:
            camera.flag_times_s.pop(kind, None)
        other_times_s = {other: time_s for other, time_s in times_s.items() if other != kind}
        self._set_alerts(device_id, other_times_s, previous_times_s=times_s)

    def take_new_moves(self) -> dict[str, float]:
        """Return `moved_at_s` of the cameras for which the store may lack it."""
        device_ids, self.new_move_ids = self.new_move_ids, set()
        return {device_id: self.cameras[device_id].record.moved_at_s for device_id in device_ids}

    def mark_outdated(self, device_ids: Iterable[str]) -> None:
        for device_id in device_ids:
            self._get_camera(device_id).is_outdated = True

    def add_stream(self, edge_name: str, stream: StreamLiveness, now_s: float) -> None:
        """The stream with the newest release describes a camera that has two."""
        camera = self._get_camera(stream.device_id)
        record = camera.record
        camera.first_summary_time_s = camera.first_summary_time_s or now_s
        if not (
            stream.stream_id == record.stream_id
            or stream.last_release_time_s >= record.last_release_time_s
            or stream.time_s > record.summary_time_s + (0 if record.is_closed else 2 * LIVENESS_INTERVAL_S)
            or record.last_release_time_s > now_s + SILENCE_TIMEOUT_S  # the clock has stepped back
        ):
            return
        is_urgent = stream.is_closed or not record.summary_time_s
        (self.changed_ids if is_urgent else self._unsaved_ids).add(stream.device_id)
        self._edge_names.add(edge_name)
        record.stream_id, record.edge, record.summary_time_s = stream.stream_id, edge_name, stream.time_s
        if stream.last_release_time_s:
            record.last_release_time_s, record.original_release_time_s = stream.last_release_time_s, 0.0
        record.model_version = stream.model_version or record.model_version
        record.idle_reason, record.is_closed = stream.idle_reason, stream.is_closed
        record.aspect_ratio, record.fps, camera.is_outdated = stream.aspect_ratio, stream.fps, False
        if stream.releases_per_s is not None:
            camera.releases_per_s = stream.releases_per_s
        if stream.view_state is not None and stream.view_state != "clear":
            camera.flag_times_s[stream.view_state] = now_s
        camera.timeliness = stream.timeliness
        camera.network = stream.network
        if stream.timeliness and stream.timeliness.late_reason:
            camera.flag_times_s[LATE_KINDS[stream.timeliness.late_reason]] = now_s
        self._update_state(camera, now_s)

    def restore_release_times(self, skipped_s: float, now_s: float) -> None:
        """Undo the steps back that the clock has reversed by skipping `skipped_s`."""
        for device_id, camera in self.cameras.items():
            record, time_s = camera.record, camera.record.original_release_time_s
            if 0 < time_s <= min(now_s, record.last_release_time_s + skipped_s + SILENCE_TIMEOUT_S):
                record.last_release_time_s, record.original_release_time_s = time_s, 0.0
                record.summary_time_s = max(record.summary_time_s, time_s)
                self.changed_ids.add(device_id)

    def update_alerts(self, now_s: float) -> None:
        """After a start, a pause or a step of the clock, the edges get time to report before a camera is silent."""
        if abs(now_s - self._updated_at_s) > 2 * LIVENESS_INTERVAL_S:
            self.resumed_at_s = now_s
        elapsed_s = now_s - self._updated_at_s
        self._updated_at_s = now_s
        is_resuming, max_expiry_s = self.is_resuming(now_s), now_s + EXPIRY_WARNING_DAYS * _DAY_S
        self._save_due_records(now_s)
        min_release_s = now_s - SILENCE_TIMEOUT_S
        max_summary_s = now_s + LIVENESS_INTERVAL_S
        for device_id, camera in self.cameras.items() if is_resuming else self._take_due_cameras(elapsed_s):
            record, account = camera.record, camera.account
            if camera.state == "offloading":
                is_unchanged = min_release_s < record.last_release_time_s and record.summary_time_s <= max_summary_s
            else:
                is_unchanged = camera.state == "never_seen" and not camera.is_outdated
            if (
                is_unchanged
                and not (camera.acknowledged_at_s or record.moved_at_s)
                and (not (camera.flag_times_s or record.alert_times_s) or _has_lasting_flags(camera, now_s))
                and not (account and (account.certificate_expires_at_s or max_expiry_s) < max_expiry_s)
            ):
                continue  # nearly every camera
            state = self._update_state(camera, now_s)
            times_s = record.alert_times_s.values()
            if is_resuming and _is_future(max(record.summary_time_s, *times_s, 0), now_s):
                continue  # NTP may still correct this service's clock
            for kind, time_s in camera.acknowledged_at_s.items():
                is_obsolete = _is_future(time_s, now_s) and kind not in record.alert_times_s and not is_resuming
                if is_obsolete and record.obsolete_acknowledgements.get(kind) != time_s:
                    record.obsolete_acknowledgements[kind] = time_s
                    self.changed_ids.add(device_id)
            is_expiring = bool(account and (account.certificate_expires_at_s or max_expiry_s) < max_expiry_s)
            acknowledged_move_s = camera.acknowledged_at_s.get("moved", 0)
            if is_move_pending := acknowledged_move_s < record.moved_at_s <= now_s:
                camera.flag_times_s.setdefault("moved", record.moved_at_s)
            if state == "offloading" and not (is_expiring or camera.flag_times_s or record.alert_times_s):
                continue
            kinds = set[AlertKind]()
            if state in ("exhausted", "closed", "outdated"):
                kinds.add(state)
            elif (
                state != "offloading"
                and _is_silent(camera, now_s)
                and (not is_resuming or "silent" in record.alert_times_s)
            ):
                kinds.add("silent")
            if state != "revoked":
                if camera.flag_times_s:
                    kinds.update(_update_flags(camera, now_s))
                if is_expiring:
                    kinds.add("certificate")
            start_times_s = _find_start_times(camera, now_s, is_resuming=is_resuming)
            if is_move_pending and state != "revoked":
                kinds.add("moved")
                if start_times_s.get("moved", 0) <= acknowledged_move_s:
                    start_times_s["moved"] = record.moved_at_s
            alert_times_s = {kind: min(start_times_s.get(kind, now_s), now_s) for kind in sorted(kinds)}
            if alert_times_s != record.alert_times_s:
                for kind in kinds - record.alert_times_s.keys():
                    if _is_future(camera.acknowledged_at_s.get(kind, 0), now_s):
                        record.obsolete_acknowledgements[kind] = camera.acknowledged_at_s[kind]
                for kind in kinds.intersection(list_alert_kinds(camera)):
                    if alert_times_s[kind] <= camera.acknowledged_at_s.get(kind, -math.inf):  # its start has moved back
                        record.obsolete_acknowledgements[kind] = camera.acknowledged_at_s[kind]
                self._set_alerts(device_id, alert_times_s, previous_times_s=record.alert_times_s)

    def list_cameras(self, request: CamerasRequest, now_s: float) -> CamerasResponse:
        if unknown_ids := [device_id for device_id in request.device_ids or () if device_id not in self.cameras]:
            raise InvalidInputError(f"device {min(unknown_ids)} is not enrolled")
        if request.device_ids is None and len(self._sorted_ids) != len(self.cameras):
            self._sorted_ids = sorted(self.cameras)
        device_ids = self._sorted_ids if request.device_ids is None else sorted(set(request.device_ids))
        if request.has_alert:
            device_ids = [
                name for name in device_ids if name in self.alerted_ids and list_alert_kinds(self.cameras[name])
            ]
        for word in _split_search(request.search):
            device_ids = self._select_matches(device_ids, word)
        offset = bisect.bisect_right(device_ids, request.after_device_id) if request.after_device_id else request.offset
        page = device_ids[offset : offset + request.limit]
        statuses = [_describe_camera(name, self.cameras[name], self.unreachable_edges, now_s) for name in page]
        return CamerasResponse(statuses, len(device_ids), *self.count_cameras(), self.accounts_problem)

    def list_moved_devices(self) -> dict[str | None, list[str]]:
        """Return, by edge, the cameras whose `moved` alert is not acknowledged."""
        device_ids: dict[str | None, list[str]] = {}
        for device_id in self.alerted_ids:
            camera = self.cameras[device_id]
            if "moved" in camera.record.alert_times_s and "moved" in list_alert_kinds(camera):
                device_ids.setdefault(camera.record.edge, []).append(device_id)
        return device_ids

    def list_alerts(self) -> list[tuple[str, AlertKind]]:
        return [(name, kind) for name in self.alerted_ids for kind in list_alert_kinds(self.cameras[name])]

    def count_cameras(self) -> tuple[dict[CameraState, int], dict[AlertKind, int]]:
        alert_counts = collections.Counter(kind for _, kind in self.list_alerts())
        state_counts = {name: self._state_counts[name] for name in get_args(CameraState)}
        return state_counts, {name: alert_counts[name] for name in ALERT_DESCRIPTIONS}

    def _update_move_interval(self, device_id: str, other_move_s: float = math.inf) -> None:
        """An open interval begins with the first unacknowledged move.

        A closed one begins with the last move, since this service may have missed an earlier acknowledgement.
        """
        camera = self.cameras[device_id]
        if not (moved_at_s := camera.record.moved_at_s):
            return
        acknowledged_at_s = camera.acknowledged_at_s.get("moved", 0)
        start_s, _ = self.move_intervals.get(device_id, (moved_at_s, 0))
        if acknowledged_at_s >= moved_at_s:
            self.move_intervals[device_id] = moved_at_s, acknowledged_at_s
        else:
            start_s = min(time_s for time_s in (start_s, other_move_s, moved_at_s) if time_s > acknowledged_at_s)
            self.move_intervals[device_id] = start_s, math.inf

    def _take_due_cameras(self, elapsed_s: float) -> Iterable[tuple[str, Camera]]:
        """Return the sweep's next part, and every moved camera: an edge takes a missing alert as an acknowledgement."""
        cameras = self.cameras
        count = max(_MIN_SWEEP_CAMERA_COUNT, math.ceil(len(cameras) * elapsed_s / _SWEEP_DURATION_S))
        if count >= len(cameras):
            return cameras.items()
        start_index = self._sweep_index
        self._sweep_index = (start_index + count) % len(cameras)
        return itertools.chain(
            itertools.islice(itertools.chain(cameras.items(), cameras.items()), start_index, start_index + count),
            ((device_id, cameras[device_id]) for device_id in list(self.move_intervals)),
        )

    def _save_due_records(self, now_s: float) -> None:
        if not self._due_ids and abs(now_s - self._saved_at_s) > _SAVE_INTERVAL_S:
            self._due_ids = sorted(self._unsaved_ids)
            self._unsaved_ids = set()
            self._saved_at_s = now_s
        self.changed_ids.update(self._due_ids[-_SAVE_STEP_CAMERA_COUNT:])
        del self._due_ids[-_SAVE_STEP_CAMERA_COUNT:]

    def _select_matches(self, device_ids: list[str], word: str) -> list[str]:
        """A word that is some camera's whole attribute is no part of another: `edge-1` does not select `edge-12`."""
        cameras = self.cameras
        if word.startswith(_STATE_PREFIX):
            state = word.removeprefix(_STATE_PREFIX)
            return [name for name in device_ids if cameras[name].state == state]
        states = {state for state, count in self._state_counts.items() if count}
        alerts = self.list_alerts()
        edge_words = {name.casefold() for name in self._edge_names}
        known_values = states | edge_words | self._profile_words | {kind for _, kind in alerts}
        values = {word} if word in known_values else {value for value in known_values if word in value}
        matching_ids = {name for name, kind in alerts if kind in values}
        is_pass_faster = _LOOKUP_COST_FACTOR * len(device_ids) > len(cameras)
        items = (cameras if is_pass_faster else {name: cameras[name] for name in device_ids}).items()
        if values & states:
            matching_ids.update([name for name, camera in items if camera.state in values])
        if values & edge_words:
            edge_names = {name for name in self._edge_names if name.casefold() in values}
            matching_ids.update([name for name, camera in items if camera.record.edge in edge_names])
        if values & self._profile_words:
            matching_ids.update([name for name, camera in items if _has_settings(camera.account, values)])
        return [name for name in device_ids if name in matching_ids or word in name.casefold()]

    def _set_alerts(
        self, device_id: str, times_s: dict[AlertKind, float], *, previous_times_s: Mapping[AlertKind, float]
    ) -> None:
        self.cameras[device_id].record.alert_times_s = times_s
        if times_s != previous_times_s:
            self.changed_ids.add(device_id)
            self.changed_alert_ids.add(device_id)
            (self.alerted_ids.add if times_s else self.alerted_ids.discard)(device_id)

    def _get_camera(self, device_id: str) -> Camera:
        if device_id not in self.cameras:
            self.cameras[device_id] = Camera(CameraRecord(), schedule=self._schedules.get(device_id))
            self._state_counts["never_seen"] += 1
        return self.cameras[device_id]

    def _update_state(self, camera: Camera, now_s: float) -> CameraState:
        record = camera.record
        if _is_future(record.summary_time_s, now_s) and not self.is_resuming(now_s):
            step_time_s = max(self.resumed_at_s, now_s - SILENCE_TIMEOUT_S)
            if record.last_release_time_s > step_time_s:
                record.original_release_time_s = max(record.original_release_time_s, record.last_release_time_s)
            for kind in _STOPPED_KINDS:
                if step_time_s <= camera.acknowledged_at_s.get(kind, -math.inf) < record.last_release_time_s:
                    record.obsolete_acknowledgements[kind] = camera.acknowledged_at_s[kind]
            record.summary_time_s, record.last_release_time_s = (
                step_time_s,
                min(record.last_release_time_s, step_time_s),
            )
            camera.first_summary_time_s = min(camera.first_summary_time_s, step_time_s)
        if (state := _find_state(camera, now_s)) != camera.state:
            self._state_counts.update({state: 1, camera.state: -1})
            camera.state = state
        return state


def list_alert_kinds(camera: Camera) -> list[AlertKind]:
    """Return the alerts that no operator has acknowledged."""
    acknowledged_at_s = camera.acknowledged_at_s
    return [
        kind
        for kind, since_s in camera.record.alert_times_s.items()
        if since_s > acknowledged_at_s.get(kind, -math.inf)
        or acknowledged_at_s[kind] == camera.record.obsolete_acknowledgements.get(kind)
    ]


def list_seen_alert_kinds(camera: Camera, seen_times_s: Mapping[AlertKind, float] | None) -> list[AlertKind]:
    """Return the unacknowledged alerts that began by `seen_times_s`, which another service may have dated."""
    return [
        kind
        for kind in list_alert_kinds(camera)
        if seen_times_s is None
        or camera.record.alert_times_s[kind] <= seen_times_s.get(kind, -math.inf) + LIVENESS_INTERVAL_S
    ]


def _find_start_times(camera: Camera, now_s: float, *, is_resuming: bool) -> dict[AlertKind, float]:
    """Return the start of each alert that would not begin at `now_s`.

    This service may have missed a start or an end, so the last release decides whether a stopped camera's cause has
    recurred since its acknowledgement.
    """
    release_time_s = camera.record.last_release_time_s
    times_s: dict[AlertKind, float] = {"silent": release_time_s or now_s}
    if is_resuming:
        for kind in _STOPPED_KINDS:
            if release_time_s < (acknowledged_at_s := camera.acknowledged_at_s.get(kind, 0)):
                times_s[kind] = min(times_s.get(kind, now_s), acknowledged_at_s)
    return times_s | {
        kind: time_s
        for kind, time_s in camera.record.alert_times_s.items()
        if kind not in _STOPPED_KINDS or time_s >= release_time_s
    }


def _is_future(time_s: float, now_s: float) -> bool:
    """Return whether the clock has stepped back since `time_s`."""
    return time_s > now_s + LIVENESS_INTERVAL_S


def _has_lasting_flags(camera: Camera, now_s: float) -> bool:
    """Return whether the camera's alerts are exactly its flags, and none of them ends or has a future time."""
    flag_times_s, alert_times_s = camera.flag_times_s, camera.record.alert_times_s
    return (
        flag_times_s.keys() == alert_times_s.keys()
        and now_s - FLAG_HOLD_S < min(flag_times_s.values())
        and max(*flag_times_s.values(), *alert_times_s.values()) <= now_s
    )


def _update_flags(camera: Camera, now_s: float) -> Iterable[AlertKind]:
    """Return the flags that last. A camera's lines stay wrong after it was moved, so that one needs acknowledging."""
    is_move_pending = "moved" in list_alert_kinds(camera)
    camera.flag_times_s = {
        kind: time_s
        for kind, time_s in camera.flag_times_s.items()
        if abs(now_s - time_s) < FLAG_HOLD_S or (kind == "moved" and is_move_pending)
    }
    return camera.flag_times_s


def _find_state(camera: Camera, now_s: float) -> CameraState:
    record, account_state = camera.record, camera.account.state if camera.account else None
    if account_state == "revoked":
        return "revoked"
    is_releasing = now_s - record.last_release_time_s < SILENCE_TIMEOUT_S + 1 / record.fps
    if is_releasing and record.idle_reason in ("", "unknown"):
        return "offloading"
    is_connected = not record.is_closed and now_s - record.summary_time_s < SILENCE_TIMEOUT_S
    if camera.is_outdated:
        return "outdated"
    if account_state == "closed":
        return "closed"
    if account_state == "exhausted" or (is_connected and record.idle_reason == "budget_exhausted"):
        return "exhausted"
    if is_connected:
        return "idle"
    if not (record.summary_time_s or (camera.account and camera.account.feature_spend)):
        return "never_seen"
    return "parked" if _is_parked(camera, now_s) else "silent"


def _is_parked(camera: Camera, now_s: float) -> bool:
    return camera.schedule is not None and camera.schedule.is_parked(now_s)


def _is_silent(camera: Camera, now_s: float) -> bool:
    if camera.state != "idle":
        return camera.state == "silent"
    if _is_parked(camera, now_s):  # a board can outlast its camera's power
        return False
    silence_s = now_s - (camera.record.last_release_time_s or camera.first_summary_time_s)
    return silence_s > SILENCE_TIMEOUT_S and camera.record.idle_reason != "offloading_stopped"


def _split_search(text: str) -> list[str]:
    """A state or alert of several words, as the page spells it, is one word."""
    text = " ".join(text.casefold().split())
    for name in (*get_args(CameraState), *ALERT_DESCRIPTIONS):
        text = text.replace(name.replace("_", " "), name)
    return text.split()


def _has_settings(account: DeviceRecord | None, values: Collection[str]) -> bool:
    settings = account and account.settings
    return bool(settings and (settings.profile in values or settings.software_version in values))


def _describe_camera(device_id: str, camera: Camera, unreachable_edges: set[str], now_s: float) -> CameraStatus:
    record, account = camera.record, camera.account
    settings = account and (account.settings or (account.frozen and account.frozen.settings))
    days_left = account.forecast_days_left if account else None
    descriptions = ALERT_DESCRIPTIONS
    is_edge_unreachable = record.edge in unreachable_edges and not record.is_closed
    if is_edge_unreachable:
        text = f"Its edge {record.edge} does not answer, and no other edge reports the camera."
        descriptions = descriptions | {"silent": text}
    is_reported = not record.is_closed and now_s - record.summary_time_s <= 2 * _REPORT_WAIT_S
    timeliness = camera.timeliness if is_reported else None
    return CameraStatus(
        device_id=device_id,
        state=camera.state,
        idle_reason=(record.idle_reason or "unknown") if camera.state == "idle" else None,
        alerts=[Alert(kind, record.alert_times_s[kind], descriptions[kind]) for kind in list_alert_kinds(camera)],
        last_release_at_s=record.last_release_time_s or None,
        releases_per_s=round(camera.releases_per_s, 1) if camera.state == "offloading" else 0.0,
        edge=record.edge,
        is_edge_unreachable=is_edge_unreachable
        and camera.state in ("offloading", "idle")
        and now_s - record.summary_time_s > _REPORT_WAIT_S,
        on_time_fraction=timeliness.compute_on_time_fraction() if timeliness else None,
        local_fractions=timeliness.compute_local_fractions() if timeliness else None,
        round_trip_ms=(timeliness.round_trip_ms or None) if timeliness else None,
        network=camera.network if is_reported else None,
        model_version=record.model_version or None,
        software_version=settings.software_version if settings else None,
        profile=settings.profile if settings else None,
        aspect_ratio=record.aspect_ratio,
        certificate_expires_at_s=account.certificate_expires_at_s if account else None,
        feature_epsilon_spent=account.feature_spend / COST_PER_EPSILON if account else None,
        feature_epsilon=account.feature_budget / COST_PER_EPSILON if account else None,
        remaining_hours=account.remaining_hours if account else None,
        runs_out_at_s=None if days_left is None else now_s + min(days_left, 365_000) * _DAY_S,
    )
