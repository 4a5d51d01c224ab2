"""The devices of a scenario and the processes that run them. Every host derives the same fleet from the seed."""

import collections
import itertools
import math
import random
from collections.abc import Sequence
from dataclasses import dataclass

from dpsplit.configuration.rounds import RoundSettings
from dpsplit.protocol.identity import Role
from dpsplit.scenes.clips import Condition
from dpsplit.tools.simulation.scenario import Action, Scenario

# A denser process has fuller batches. At these limits, it uses a quarter of a core.
_MAX_PROCESS_FRAME_RATE = 6000
_MAX_PROCESS_DEVICE_COUNT = 1000
# The interpreter delays the datagrams of a link with one of these faults. At this rate, that takes half of a core.
_DELAYING_ACTIONS = (Action.DELAY_LINK, Action.STALL_LINK, Action.SLOW_LINK)
_MAX_DELAYED_FRAME_RATE = 2400
# A district's precomputed devices form this many slices, of which a fault selects a fraction.
_SLICE_COUNT = 10
# A process that builds uploads more often than this delays its frames on a saturated host.
_MIN_UPLOAD_INTERVAL_S = 1


@dataclass(frozen=True, slots=True)
class DevicePlan:
    device_id: str
    index: int
    district: int
    is_moving: bool
    condition: Condition
    activity: float  # the expected fraction of frames with an object in view
    has_low_budget: bool
    phase_s: float  # the time of the first capture
    is_precomputed: bool
    fps: float
    trace_position: float | None  # the share of `network.trace` that precedes time 0, if the device replays it


@dataclass(frozen=True, slots=True)
class DeviceProcessPlan:
    """The devices of one process are all precomputed, or all full and of one district.

    Precomputed ones are of many districts, so that neither a failed edge nor a slow host affects all of them.
    """

    name: str
    devices: tuple[DevicePlan, ...]


def _deal_devices(plans: Sequence[DevicePlan], count: int) -> list[DeviceProcessPlan]:
    """Assign the devices in turn by phase, so that each group's captures are spread evenly."""
    plans = sorted(plans, key=lambda plan: plan.phase_s)
    groups = (tuple(plans[index::count]) for index in range(count))
    return [DeviceProcessPlan(group[0].device_id, group) for group in groups if group]


def _compute_delayed_frame_rate(plans: Sequence[DevicePlan], scenario: Scenario) -> float:
    """Return the highest frame rate of `plans` whose links, or those of whose home edges, are late at one time."""
    fractions_by_time: dict[float, dict[int, float]] = collections.defaultdict(dict)  # by district
    for fault in scenario.faults:
        if fault.action in _DELAYING_ACTIONS and fault.role in (Role.EDGE, Role.DEVICE):
            fractions_by_time[fault.at_s] |= dict.fromkeys(scenario.list_target_indexes(fault), fault.fraction or 1)
    rates = (
        sum(plan.fps * fractions.get(plan.district, 0) for plan in plans) for fractions in fractions_by_time.values()
    )
    return max(rates, default=0)


def _count_processes(plans: Sequence[DevicePlan], scenario: Scenario) -> int:
    invited_fraction = min(1, RoundSettings().max_invited_count / scenario.fleet.device_count)
    upload_rate = invited_fraction * len(plans) / scenario.cluster.round_interval_s
    district_count = len({plan.district for plan in plans})
    frame_rate = sum(plan.fps for plan in plans)
    return math.ceil(
        max(
            min(upload_rate * _MIN_UPLOAD_INTERVAL_S, _SLICE_COUNT * district_count),
            frame_rate / _MAX_PROCESS_FRAME_RATE,
            _compute_delayed_frame_rate(plans, scenario) / _MAX_DELAYED_FRAME_RATE,
            len(plans) / _MAX_PROCESS_DEVICE_COUNT,
        )
    )


class Fleet:
    def __init__(self, scenario: Scenario) -> None:
        settings, generator = scenario.fleet, random.Random(scenario.seed)
        device_count = settings.device_count
        bus_ranks, condition_ranks, activity_ranks, budget_ranks, phase_ranks, precomputation_ranks = (
            generator.sample(range(device_count), device_count) for _ in range(6)
        )
        activity_weights = [(rank + 1) ** -settings.activity_skew for rank in range(device_count)]
        mean_activity_weight = sum(activity_weights) / device_count
        districts = (district for district, size in enumerate(scenario.compute_district_sizes()) for _ in range(size))
        precomputed_count = round(settings.precomputed_fraction * device_count)
        precomputed_fps = settings.precomputed_fps or settings.fps
        rates = [precomputed_fps if rank < precomputed_count else settings.fps for rank in precomputation_ranks]
        is_moving = [rank < round(settings.bus_fraction * device_count) for rank in bus_ranks]
        has_trace = scenario.network.trace is not None
        self.devices = [
            DevicePlan(
                device_id=f"camera-{index:05}",
                index=index,
                district=district,
                is_moving=is_moving[index],
                condition=settings.conditions[condition_ranks[index] % len(settings.conditions)],
                activity=min(1, activity_weights[activity_ranks[index]] / mean_activity_weight),
                has_low_budget=budget_ranks[index] < round(settings.low_budget_fraction * device_count),
                phase_s=0 if settings.is_in_phase else phase_ranks[index] / device_count / rates[index],
                is_precomputed=precomputation_ranks[index] < precomputed_count,
                fps=rates[index],
                trace_position=generator.random() if has_trace and is_moving[index] else None,
            )
            for index, district in enumerate(districts)
        ]
        # The groups of devices that a fault affects together, by district and by whether they are precomputed.
        groups: dict[tuple[int, bool], list[DeviceProcessPlan]] = collections.defaultdict(list)
        for district, district_devices in itertools.groupby(self.devices, lambda device: device.district):
            plans = list(district_devices)
            full_plans = (plan for plan in plans if not plan.is_precomputed)
            while devices := tuple(itertools.islice(full_plans, settings.devices_per_process)):
                groups[district, False].append(DeviceProcessPlan(devices[0].device_id, devices))
            groups[district, True] = _deal_devices([plan for plan in plans if plan.is_precomputed], _SLICE_COUNT)
        fault_indexes_by_group: dict[str, list[int]] = collections.defaultdict(list)
        for fault_index, fault in enumerate(scenario.faults):
            if fault.fraction is None:
                continue
            fault_generator = random.Random(f"{scenario.seed}/{fault_index}")
            fault_districts = scenario.list_target_indexes(fault)
            for is_precomputed in (False, True):
                candidates = [group for district in fault_districts for group in groups[district, is_precomputed]]
                count = max(bool(candidates), round(fault.fraction * len(candidates)))
                for group in fault_generator.sample(candidates, count):
                    fault_indexes_by_group[group.name].append(fault_index)
        self.processes: list[DeviceProcessPlan] = []
        self._targets: dict[int, list[DeviceProcessPlan]] = collections.defaultdict(list)
        # Hosts get processes in turn, so this order gives each the same share of both kinds.
        for is_precomputed in (False, True):
            # Slices with the same faults share processes, unless they return at different times.
            merged_plans: dict[tuple[str, tuple[int, ...]], list[DevicePlan]] = collections.defaultdict(list)
            district_groups = (enumerate(groups[key]) for key in groups if key[1] == is_precomputed)
            for slice_index, group in itertools.chain(*district_groups):
                fault_indexes = tuple(fault_indexes_by_group[group.name])
                has_ramp = any(scenario.faults[index].ramp_s for index in fault_indexes)
                name = str(slice_index * has_ramp) if is_precomputed else group.name
                merged_plans[name, fault_indexes] += group.devices
            for (name, fault_indexes), plans in merged_plans.items():
                if is_precomputed:
                    processes = _deal_devices(plans, _count_processes(plans, scenario))
                else:
                    processes = [DeviceProcessPlan(name, tuple(plans))]
                self.processes += processes
                for fault_index in fault_indexes:
                    self._targets[fault_index] += processes

    def get_targets(self, fault_index: int) -> list[DeviceProcessPlan]:
        """Return the processes of a device fault. A fault affects all the devices of a process, or none."""
        return self._targets[fault_index]
