"""Applies a scenario's faults on one host, and records them."""

import asyncio
import collections
import contextlib
import functools
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.deployment import Configuration
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.fault_table import NO_TRIGGER, FaultTable
from dpsplit.tools.simulation.fleet import Fleet
from dpsplit.tools.simulation.history import FaultRecord
from dpsplit.tools.simulation.layout import ProcessKey, assign_rows
from dpsplit.tools.simulation.process_control import ProcessController
from dpsplit.tools.simulation.rendezvous import HostGroup
from dpsplit.tools.simulation.scenario import DISK_ACTIONS, LEADER, Action, Fault, Scenario


class InjectedFault(msgspec.Struct):
    """`fault_index` is None for a fault that the scenario does not list. A trigger gives one entry per process."""

    fault_index: int | None
    record: FaultRecord


@dataclass
class Injector:
    """Every host runs the whole schedule: it signals its own processes, and applies link faults to its own clients."""

    scenario: Scenario
    configuration: Configuration
    fleet: Fleet
    table: FaultTable
    controllers: Mapping[ProcessKey, ProcessController]
    hosts: HostGroup
    find_leader_name: Callable[[Role], Awaitable[str]]
    snapshot_directory: Path
    injected_faults: list[InjectedFault]
    print_message: Callable[[str], None]

    def __post_init__(self) -> None:
        self._rows = assign_rows(self.configuration, self.fleet)
        self._device_ids = {plan.name: [device.device_id for device in plan.devices] for plan in self.fleet.processes}
        self._trigger_locks: dict[ProcessKey, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._trigger_events: dict[ProcessKey, asyncio.Event] = collections.defaultdict(asyncio.Event)

    async def run_faults(self) -> None:
        """Cancellation ends every link and clock fault, and leaves each process for `apply_state` to recover."""
        await run_concurrently(*(self._run_fault(index, fault) for index, fault in enumerate(self.scenario.faults)))

    def observe_trigger(self, key: ProcessKey, fault_index: int) -> None:
        """The process reported the fault's event, and is about to signal its own group."""
        if self.scenario.faults[fault_index].action is not Action.PAUSE:
            self.controllers[key].is_exit_expected = True
        self._trigger_events[key].set()

    async def _run_fault(self, fault_index: int, fault: Fault) -> None:
        # A host that was restarted during the run missed the faults that have ended.
        is_missed = self.table.get_time_s() > max(fault.end_s, 0)
        if fault.action is Action.ROLLBACK_DISK and not is_missed:
            await self._sleep_until(fault.at_s / 2)
            controllers = filter(None, map(self.controllers.get, self._list_candidates(fault_index, fault)))
            await asyncio.gather(*(each.copy_disk(self.snapshot_directory / str(fault_index)) for each in controllers))
        await self._sleep_until(fault.at_s)
        if fault.is_store_disk_fault:
            await self._wait_for_earlier_disk_faults(fault)
        keys = await self._select_targets(fault_index, fault)
        local_keys = [key for key in keys if key in self.controllers]
        if is_missed:
            pass
        elif fault.on_event:
            await run_concurrently(*(self._run_triggered_fault(fault_index, fault, key) for key in local_keys))
        else:
            await self._hold_fault(fault_index, fault, keys)
        if fault.is_store_disk_fault and local_keys:
            await self.controllers[local_keys[0]].wait_until_serving()
            await self.hosts.publish_value(f"recovered/{fault_index}")

    async def _wait_for_earlier_disk_faults(self, fault: Fault) -> None:
        """A member's disk is lost until it has caught up, and etcd survives the loss of one disk at a time."""
        for other_index, other in enumerate(self.scenario.faults):
            if other.is_store_disk_fault and other.end_s < fault.at_s:
                await self.hosts.wait_for_value(f"recovered/{other_index}")

    def _list_candidates(self, fault_index: int, fault: Fault) -> list[ProcessKey]:
        role = fault.role
        if role is Role.DEVICE:
            return [(role, process.name) for process in self.fleet.get_targets(fault_index)]
        endpoints = self.configuration.get_endpoints(role)
        return [(role, endpoints[index].name) for index in self.scenario.list_target_indexes(fault)]

    async def _select_targets(self, fault_index: int, fault: Fault) -> list[ProcessKey]:
        """The first host names the leader, so that all hosts agree on it."""
        keys = self._list_candidates(fault_index, fault)
        if fault.index != LEADER or len(keys) == 1:
            return keys
        if self.hosts.host_index == 0:
            leader_name = await self.find_leader_name(fault.role)
            await self.hosts.publish_value(f"target/{fault_index}", leader_name.encode())
        return [(fault.role, (await self.hosts.wait_for_value(f"target/{fault_index}")).decode())]

    async def _run_triggered_fault(self, fault_index: int, fault: Fault, key: ProcessKey) -> None:
        async with self._trigger_locks[key]:
            self._trigger_events[key].clear()
            self.table.trigger_indexes[self._rows[key]] = fault_index
            try:
                await self._trigger_events[key].wait()
            finally:
                self.table.trigger_indexes[self._rows[key]] = NO_TRIGGER
        await self._hold_fault(fault_index, fault, [key])

    async def _hold_fault(self, fault_index: int, fault: Fault, keys: Sequence[ProcessKey]) -> None:
        start_s = self.table.get_time_s()
        is_delayed = fault.on_event or fault.is_store_disk_fault
        end_s = fault.end_s + (start_s - fault.at_s if is_delayed else 0)
        names = [name for _, process_name in keys for name in self._device_ids.get(process_name, [process_name])]
        districts = self.scenario.list_target_indexes(fault) if fault.role in (Role.EDGE, Role.DEVICE) else ()
        district = districts[0] if len(districts) == 1 else list(districts) or None
        build_record = functools.partial(
            FaultRecord, fault.action, fault.role, names, start_s, district=district, offset_s=fault.offset_s
        )
        self.injected_faults.append(injected_fault := InjectedFault(fault_index, build_record()))
        target = names[0]
        if len(names) > 1 and fault.role is Role.DEVICE:
            target = f"{len(names)} devices of " + (
                f"{len(districts)} districts" if districts[1:] else f"district {district}"
            )
        elif len(names) > 1:
            target = f"{len(names)} {fault.role} servers"
        description = f"{fault.action} {target}" + (f" at {fault.on_event}" if fault.on_event else "")
        is_printed = not (fault.on_event and fault.role is Role.DEVICE)
        if is_printed:
            self.print_message(f"fault begins: {description}")

        async def hold_target(position: int, key: ProcessKey) -> None:
            async with self._apply_action(fault_index, fault, key):
                await self._sleep_until(end_s - fault.ramp_s * position / len(keys))

        await run_concurrently(*(hold_target(position, key) for position, key in enumerate(keys)))
        injected_fault.record = build_record(self.table.get_time_s())
        if is_printed:
            self.print_message(f"fault ends: {description}")

    @contextlib.asynccontextmanager
    async def _apply_action(self, fault_index: int, fault: Fault, key: ProcessKey) -> AsyncIterator[None]:
        table_changes = {
            Action.PARTITION: (self.table.get_partition_counts(fault.peer_role), 1),
            Action.DROP_REPLIES: (self.table.drop_counts, 1),
            Action.DROP_REQUESTS: (self.table.request_drop_counts, 1),
            Action.DROP_DATAGRAMS: (self.table.datagram_drop_counts, 1),
            # A multiple of 2^-40, so that the column returns to exactly zero.
            Action.SLOW_LINK: (self.table.byte_durations_s, round(2**40 * 0.008 / (fault.rate_kbit_s or 1)) / 2**40),
            Action.DELAY_LINK: (self.table.extra_delays_s, round(2**40 * (fault.delay_ms or 0) / 1000) / 2**40),
            Action.STALL_LINK: (self.table.stall_counts, 1),
            Action.CLOCK_SKEW: (self.table.clock_offsets_s, fault.offset_s or 0),
        }
        row = self._rows[key]
        if fault.action in table_changes:
            column, amount = table_changes[fault.action]
            column[row] += amount
            self.table.link_fault_counts[row] += 1
            try:
                yield
            finally:
                column[row] -= amount
                self.table.link_fault_counts[row] -= 1
        elif fault.action is Action.CHANGE_ADDRESS:
            self.table.address_numbers[row] += 1
            yield
            self.table.address_numbers[row] += fault.duration_s is not None
        elif (controller := self.controllers.get(key)) is None:
            yield
        elif fault.action is Action.PAUSE_WORKER:
            async with controller.pause_worker():
                yield
        elif fault.cpu_fraction is not None:
            limit_time = controller.limit_workers if fault.action is Action.LIMIT_WORKERS else controller.limit_cpu
            async with limit_time(fault.cpu_fraction):
                yield
        elif fault.action is Action.FILL_DISK:
            async with controller.hold_state("disk_full"):
                yield
            await asyncio.sleep(0.2)  # a history write that overlapped the fault's end has restored the limit
            await controller.apply_state()
        else:
            if fault.on_event and fault.action is Action.PAUSE:
                await controller.wait_until_stopped()
            async with controller.hold_state("paused" if fault.action is Action.PAUSE else "down"):
                if fault.action in DISK_ACTIONS:
                    is_rollback = fault.action is Action.ROLLBACK_DISK
                    await controller.replace_disk(self.snapshot_directory / str(fault_index) if is_rollback else None)
                yield

    async def _sleep_until(self, time_s: float) -> None:
        while (delay_s := time_s - self.table.get_time_s()) > 0:  # noqa: ASYNC110 (`time_s` may be infinite)
            await asyncio.sleep(min(delay_s, 3600))
