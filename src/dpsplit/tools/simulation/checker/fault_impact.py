"""One device's part of what each fault cost (L1, L3, L6), and its longest wait for a working edge (L5)."""

import collections
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.protocol.datagrams import DEADLINE_MS
from dpsplit.tools.simulation.checker.device_history import DeviceHistory, get_end_s
from dpsplit.tools.simulation.checker.summary import count_in_bins
from dpsplit.tools.simulation.history import FaultRecord

RECOVERY_LIMIT_S = 10
_MAX_TRACE_GAP_S = 2
_MIN_LISTED_WAIT_S = 2
# A device must go on offloading under these, so they exempt it from nothing.
_TRANSPARENT_ACTIONS = ("clock_skew", "fill_disk")
_GRANTING_ROLES = ("accountant", "store")
# A run of this age must outlast the control plane for this long.
_STEADY_AGE_S, _OUTAGE_LIMIT_S = 900, 600


class EligibleFrames(NamedTuple):
    """One element per eligible frame of a device, skipped ones included, unless its trace rules the frame out.

    Times count from time 0, and ascend.
    """

    times_s: NDArray[np.float64]
    is_offloaded: NDArray[np.bool_]
    lacks_grant: NDArray[np.bool_]


def get_fault_key(faults: list[FaultRecord], fault_index: int) -> str:
    """Name the nth fault of the same targets. An index into `faults` would not do: each host has its own list."""
    keys = [f"{fault.names[0]},{fault.names[-1]},{len(fault.names)}" for fault in faults[: fault_index + 1]]
    return f"{keys[-1]}/{keys.count(keys[-1]) - 1}"


def add_fault_impact(history: DeviceHistory, frames: EligibleFrames) -> None:
    summary, faults, second_count = history.summary, history.run_record.faults, history.run_record.second_count
    starts_s = np.array([fault.start_s for fault in faults])[:, None]
    ends_s = np.array([get_end_s(fault) for fault in faults])[:, None]
    # By fault and frame. A fault's window includes the time in which L1 lets its devices recover.
    is_active = (frames.times_s >= starts_s) & (frames.times_s <= ends_s)
    is_in_window = (frames.times_s >= starts_s) & (frames.times_s <= ends_s + RECOVERY_LIMIT_S)
    is_own = np.array([_is_own_fault(history, fault) for fault in faults], bool)[:, None]

    def add_frame_counts(group_name: str, is_member: NDArray[np.bool_]) -> None:
        for name, is_counted in (("eligible", is_member), ("offloaded", is_member & frames.is_offloaded)):
            counts = count_in_bins(frames.times_s[is_counted], second_count)
            summary.add_total(f"{group_name}/{name}/{history.device.district}", counts)

    is_affected = (is_in_window & is_own).any(axis=0)
    # A frame that still awaits its reply when the device's own fault starts is lost to that fault.
    is_in_flight = is_own & (frames.times_s < starts_s) & (frames.times_s > starts_s - DEADLINE_MS / 1000)
    add_frame_counts("unaffected", ~is_affected & ~is_in_flight.any(axis=0))
    _add_outage_frames(history, frames, is_affected)

    # L1 judges the devices that a fault exempts from L3, until a later fault of their own or of their grants.
    is_grant_fault = np.array([fault.role in _GRANTING_ROLES for fault in faults], bool)[:, None]
    awaits_grant = frames.lacks_grant & (is_in_window & is_grant_fault).any(axis=0)
    for fault_index in np.flatnonzero(is_own).tolist():
        key = get_fault_key(faults, fault_index)
        is_excused = awaits_grant | (is_in_window & is_own & (ends_s > ends_s[fault_index])).any(axis=0)
        add_frame_counts(f"affected/{key}", ~is_excused)
        excused_counts = count_in_bins(frames.times_s[is_excused], second_count)
        summary.add_total(f"excused/{key}/{history.device.district}", excused_counts)

    # A lost frame counts for one fault: the device's own, then one in force, then the latest.
    start_ranks = starts_s.argsort(0).argsort(0)
    ranks = (is_in_window | is_in_flight) * ((2 * is_own + is_active) * len(faults) + start_ranks + 1)
    is_charged = (ranks == ranks.max(axis=0, initial=1)) & ~frames.is_offloaded
    for fault_index in np.flatnonzero(is_charged.any(axis=1)).tolist():
        key, is_lost = get_fault_key(faults, fault_index), is_charged[fault_index]
        summary.add_total(f"not_offloaded/{key}", int(is_lost.sum()))
        summary.add_maximum(f"not_offloaded/{key}", int(is_lost.sum()))
        summary.add_total(f"without_grant/{key}", int((is_lost & frames.lacks_grant).sum()))

    is_waiting = ~frames.is_offloaded & ~frames.lacks_grant & _can_reach_edge(history, is_active)
    continues_wait = np.append(False, is_waiting)
    # A killed or paused device has no frame during its fault, so the fault itself ends the wait.
    own_starts_s = [fault.start_s for fault in history.own_faults if fault.action not in _TRANSPARENT_ACTIONS]
    continues_wait[frames.times_s.searchsorted(own_starts_s)] = False
    if history.device.trace_position is not None:  # so does a time in which the trace lets nothing through
        continues_wait[1:-1] &= np.diff(frames.times_s) < _MAX_TRACE_GAP_S
    wait_starts_s = np.where(is_waiting & ~continues_wait[:-1], frames.times_s, -np.inf)
    waits_s = (frames.times_s - np.maximum.accumulate(wait_starts_s))[is_waiting] + 1 / history.fps
    summary.add_maximum("offloading_wait_s", float(waits_s.max(initial=0)))
    if waits_s.max(initial=0) > _MIN_LISTED_WAIT_S:
        _add_longest_wait(history, float(frames.times_s[is_waiting][waits_s.argmax()]), float(waits_s.max()))


def _add_longest_wait(history: DeviceHistory, end_s: float, duration_s: float) -> None:
    """Keep what explains the wait: the reasons of its local results, and the sessions that opened meanwhile."""
    first_s = history.run_record.start_monotonic_s + end_s - duration_s
    reason_counts: collections.Counter[str] = collections.Counter()
    for run in history.runs:
        ages_s = run.captures["value"] - first_s - 0.5 / history.fps
        frame_indexes = run.captures["frame_index"][(ages_s > 0) & (ages_s < duration_s)]
        results = run.results[np.isin(run.results["frame_index"], frame_indexes)]
        reason_counts.update(run.reason_names[index] for index in results["reason"].tolist())
    sessions = [
        [round(time_s - history.run_record.start_monotonic_s, 1), event.edge_name]
        for run in history.runs
        for time_s, event in run.channels
        if first_s - _MIN_LISTED_WAIT_S <= time_s <= first_s + duration_s
    ]
    description = {
        "device_id": history.device.device_id,
        "district": history.device.district,
        "is_precomputed": history.device.is_precomputed,
        "host": history.run_record.address,
        "start_s": round(end_s - duration_s, 1),
        "duration_s": round(duration_s, 1),
        "reasons": dict(reason_counts),
        "sessions": sessions,
    }
    history.summary.add_sample("longest_waits", -duration_s, description)
    history.summary.add_total("long_wait_count", int(duration_s > RECOVERY_LIMIT_S))


def _add_outage_frames(history: DeviceHistory, frames: EligibleFrames, is_excused: NDArray[np.bool_]) -> None:
    """Count a steady run's frames during a fault of the control plane, and in the recovery after it."""
    summary, run_record, times_s = history.summary, history.run_record, frames.times_s
    is_counted = np.zeros(len(times_s), bool)
    for fault in run_record.faults:
        if fault.role in (*_GRANTING_ROLES, "coordinator"):
            end_s = min(get_end_s(fault) + RECOVERY_LIMIT_S, fault.start_s + _OUTAGE_LIMIT_S)
            min_age_s = 0 if run_record.has_steady_grants else _STEADY_AGE_S
            was_running = fault.start_s >= min_age_s and not any(
                own.start_s <= end_s and get_end_s(own) + RECOVERY_LIMIT_S >= fault.start_s - min_age_s
                for own in history.own_faults
                if own.action not in _TRANSPARENT_ACTIONS
            )
            is_counted |= was_running & (times_s >= fault.start_s) & (times_s <= end_s) & ~is_excused
    summary.add_total("outage_frame_count", int(is_counted.sum()))
    summary.add_total("outage_offloaded_count", int((is_counted & frames.is_offloaded).sum()))
    summary.add_total("outage_without_grant_count", int((is_counted & frames.lacks_grant).sum()))


def _is_own_fault(history: DeviceHistory, fault: FaultRecord) -> bool:
    """A device's own faults are those of its process, of its district's edge, and of the edge that it is using."""
    if fault.action in _TRANSPARENT_ACTIONS:
        return False
    if fault.role != "edge":
        return fault in history.own_faults
    start_s = history.run_record.start_monotonic_s + fault.start_s
    return history.device.district in fault.districts or history.find_serving_edge(start_s) in fault.names


def _can_reach_edge(history: DeviceHistory, is_active: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return, for each frame, whether the device and at least one edge are free of faults."""
    is_device_faulty = np.zeros(is_active.shape[1], bool)
    fault_indexes_by_edge: dict[str, list[int]] = collections.defaultdict(list)
    for index, fault in enumerate(history.run_record.faults):
        if fault.action in _TRANSPARENT_ACTIONS:
            continue
        if fault in history.own_faults:
            is_device_faulty |= is_active[index]
        if fault.role == "edge":
            for name in fault.names:
                fault_indexes_by_edge[name].append(index)
    if len(fault_indexes_by_edge) < history.run_record.district_count:
        return ~is_device_faulty
    index_sets = set(map(tuple, fault_indexes_by_edge.values()))
    return ~is_device_faulty & ~np.all([is_active[list(indexes)].any(axis=0) for indexes in index_sets], axis=0)
