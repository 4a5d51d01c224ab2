"""The devices of a scenario and the processes that run them. Every host derives the same fleet from the seed."""

import itertools
import math
import random
from dataclasses import dataclass

from dpsplit.scenes.clips import Condition
from dpsplit.simulation.scenario import Fault, Scenario

# A denser process has warmer caches. At these limits, its frames use under half of a core.
_FRAMES_PER_PROCESS_S, _MAX_DEVICES_PER_PROCESS = 750, 100
# A district has this many processes if a fault selects a fraction of them, and up to as many if rounds are short:
# a process that builds more than one upload per `_MIN_UPLOAD_INTERVAL_S` delays its frames on a saturated host.
_SPARSE_PROCESS_COUNT, _MIN_UPLOAD_INTERVAL_S = 10, 3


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
    """The devices of one process belong to one district, and are all precomputed or all full."""

    name: str
    devices: tuple[DevicePlan, ...]


def _group_precomputed_devices(plans: list[DevicePlan], scenario: Scenario, district: int) -> list[DeviceProcessPlan]:
    """Assign the devices in turn by phase, so that each process's captures are spread evenly."""
    has_fault = any(fault.district == district for fault in scenario.faults)
    round_process_count = len(plans) * _MIN_UPLOAD_INTERVAL_S / scenario.cluster.round_interval_s
    min_process_count = _SPARSE_PROCESS_COUNT if has_fault else min(round_process_count, _SPARSE_PROCESS_COUNT)
    frame_process_count = sum(plan.fps for plan in plans) / _FRAMES_PER_PROCESS_S
    process_count = math.ceil(max(min_process_count, frame_process_count, len(plans) / _MAX_DEVICES_PER_PROCESS))
    plans = sorted(plans, key=lambda plan: plan.phase_s)
    groups = (tuple(plans[index::process_count]) for index in range(process_count))
    return [DeviceProcessPlan(group[0].device_id, group) for group in groups if group]


class Fleet:
    def __init__(self, scenario: Scenario) -> None:
        self._seed = scenario.seed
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
                phase_s=phase_ranks[index] / device_count / rates[index],
                is_precomputed=precomputation_ranks[index] < precomputed_count,
                fps=rates[index],
                trace_position=generator.random() if has_trace and is_moving[index] else None,
            )
            for index, district in enumerate(districts)
        ]
        self.processes: list[DeviceProcessPlan] = []
        for district, district_devices in itertools.groupby(self.devices, lambda device: device.district):
            plans = list(district_devices)
            full_plans = (plan for plan in plans if not plan.is_precomputed)
            while devices := tuple(itertools.islice(full_plans, settings.devices_per_process)):
                self.processes.append(DeviceProcessPlan(devices[0].device_id, devices))
            self.processes += _group_precomputed_devices(
                [plan for plan in plans if plan.is_precomputed], scenario, district
            )
        # Hosts get processes in turn, so this order gives each the same share of both kinds.
        self.processes.sort(key=lambda process: process.devices[0].is_precomputed)

    def select_processes(self, fault: Fault, fault_index: int) -> list[DeviceProcessPlan]:
        """Return the targets of a device fault. A fault affects all the devices of a process, or none."""
        assert fault.fraction is not None
        generator, targets = random.Random(f"{self._seed}/{fault_index}"), []
        for kind in ((fault.district, False), (fault.district, True)):
            processes = [
                plan for plan in self.processes if (plan.devices[0].district, plan.devices[0].is_precomputed) == kind
            ]
            targets += generator.sample(processes, max(bool(processes), round(fault.fraction * len(processes))))
        return targets
