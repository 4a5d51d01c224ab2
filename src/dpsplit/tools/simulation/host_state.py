"""What the runner of one host has observed. It is saved during a run, so that a restarted host can continue it."""

import asyncio
import math
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

import msgspec

from dpsplit.common.errors import DpsplitError
from dpsplit.common.files import write_file_atomically
from dpsplit.configuration.deployment import Configuration
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.deployment import build_budget_plan
from dpsplit.tools.simulation.fleet import DevicePlan
from dpsplit.tools.simulation.history import CpuUsage, DeviceRecord, FaultRecord, MemorySample, RunRecord, StoreSample
from dpsplit.tools.simulation.injector import InjectedFault
from dpsplit.tools.simulation.layout import ProcessKey
from dpsplit.tools.simulation.scenario import Action, Scenario

_MAX_CLOCK_SHIFT_S = 1


class HostState(msgspec.Struct):
    start_monotonic_s: float = math.nan
    saved_at_s: float = 0
    injected_faults: list[InjectedFault] = []
    crashes: list[str] = []
    cpu_usage: CpuUsage | None = None
    memory_samples: list[MemorySample] = []
    store_samples: list[StoreSample] = []

    @classmethod
    def read_file(cls, path: Path) -> Self:
        return msgspec.json.decode(path.read_bytes(), type=cls) if path.exists() else cls()

    async def write_file(self, path: Path, time_s: float) -> None:
        self.saved_at_s = time_s
        await asyncio.to_thread(write_file_atomically, path, msgspec.json.encode(self))

    def resume_clock(self, measured_start_s: float) -> float:
        """Return time 0 as the earlier history has it. A reboot resets the monotonic clock, which the history uses."""
        if math.isnan(self.start_monotonic_s):
            self.start_monotonic_s = measured_start_s
        if abs(shift_s := measured_start_s - self.start_monotonic_s) > _MAX_CLOCK_SHIFT_S:
            raise DpsplitError(f"this host cannot rejoin the run: its monotonic clock has moved by {shift_s:.0f} s")
        return self.start_monotonic_s

    def record_outage(self, names_by_process: Mapping[ProcessKey, Sequence[str]], time_s: float) -> None:
        """Record that every process of this host was down since the last save. Faults in force are applied again."""
        for fault in self.injected_faults:
            if fault.record.end_s is None:
                fault.record = msgspec.structs.replace(fault.record, end_s=self.saved_at_s)
        for role in Role:
            if names := [name for key, names in names_by_process.items() if key[0] is role for name in names]:
                record = FaultRecord(Action.KILL, role, names, max(0, self.saved_at_s), time_s)
                self.injected_faults.append(InjectedFault(None, record))


def select_local_faults(scenario: Scenario, state: HostState) -> list[InjectedFault]:
    """Return the triggered faults and outages, which only this host knows. Every host records the scheduled ones."""
    return [
        fault
        for fault in state.injected_faults
        if fault.fault_index is None or scenario.faults[fault.fault_index].on_event
    ]


def build_run_record(
    scenario: Scenario,
    configuration: Configuration,
    devices: Sequence[DevicePlan],
    state: HostState,
    other_states: Sequence[HostState],
) -> RunRecord:
    """`other_states` have only the faults of `select_local_faults`."""
    faults = state.injected_faults + [fault for other_state in other_states for fault in other_state.injected_faults]
    fault_indexes = {fault.fault_index for fault in faults}
    device_records = []
    for device in devices:
        plan = build_budget_plan(scenario, configuration, device)
        budgets = (plan.feature_budget, plan.training_budget)
        device_records.append(
            DeviceRecord(
                device.device_id,
                device.district,
                not device.is_moving,
                device.condition,
                *budgets,
                device.is_precomputed,
                device.trace_position,
            )
        )
    return RunRecord(
        seed=scenario.seed,
        duration_s=scenario.duration_s,
        fps=scenario.fleet.fps,
        precomputed_fps=scenario.fleet.precomputed_fps,
        round_interval_s=scenario.cluster.round_interval_s,
        has_steady_grants=scenario.fleet.has_steady_grants,
        round_trip_ms=scenario.network.round_trip_ms,
        start_monotonic_s=state.start_monotonic_s,
        profile=configuration.privacy.build_profile(),
        district_count=scenario.cluster.edge_count,
        devices=device_records,
        faults=sorted((fault.record for fault in faults), key=lambda record: record.start_s),
        cpu_usage=state.cpu_usage,
        memory_samples=state.memory_samples,
        store_samples=state.store_samples,
        extra={
            "faults_injected": len(fault_indexes - {None}) + sum(fault.fault_index is None for fault in faults),
            "uninjected_fault_indexes": [index for index in range(len(scenario.faults)) if index not in fault_indexes],
            "crashes": [crash for each in (state, *other_states) for crash in each.crashes],
        },
    )
