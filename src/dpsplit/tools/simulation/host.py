"""One host's share of a simulation: its processes, from their start to the final read."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator, Coroutine, Sequence
from typing import Any

import msgspec

from dpsplit.common.errors import DpsplitError
from dpsplit.common.parallel import count_cores
from dpsplit.configuration.deployment import Configuration
from dpsplit.launcher import fork_server
from dpsplit.launcher.initialization import OPERATOR_NAME
from dpsplit.launcher.processes import Launcher, Process, wait_until_all_ready
from dpsplit.launcher.roles import SERVER_ROLES, START_STAGES
from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.store.client import find_leader_name
from dpsplit.tools.simulation import monitor
from dpsplit.tools.simulation.approver import APPROVER_NAME, VERSION_JUDGED
from dpsplit.tools.simulation.cpu_usage import CpuMeter, compute_usage
from dpsplit.tools.simulation.deployment import build_budget_plan
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.feed_observer import FeedObserver
from dpsplit.tools.simulation.final_read import record_final_state, wait_for_due_round
from dpsplit.tools.simulation.fleet import DevicePlan, DeviceProcessPlan, Fleet
from dpsplit.tools.simulation.history import FULL_DEVICE, PRECOMPUTED_DEVICE, TRAINER, write_run_record
from dpsplit.tools.simulation.host_state import HostState, build_run_record, select_local_faults
from dpsplit.tools.simulation.injector import Injector
from dpsplit.tools.simulation.layout import Layout, assign_rows
from dpsplit.tools.simulation.placement import Placement
from dpsplit.tools.simulation.process_control import ProcessController
from dpsplit.tools.simulation.program import DEVICES_PREPARED, FAULT_TRIGGERED, START_POLL_INTERVAL_S, SimulationProgram
from dpsplit.tools.simulation.rendezvous import HOST_TIMEOUT_S, HostGroup
from dpsplit.tools.simulation.scenario import Scenario
from dpsplit.tools.simulation.trainer_pool import list_trainer_names
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority
from dpsplit.trust.enrollment import enroll_local_devices

_RECOVERY_TIMEOUT_S = 120
_MAX_START_CPU_S = 0.2  # of one device and its servers
_DEVICE_STOP_TIMEOUT_S = 120
_LAST_RESULT_DELAY_S = 0.5
_STATE_INTERVAL_S = 2
_LEADER_POLL_INTERVAL_S = 0.2
# In a deployment, these servers take no core from a frame. Here they yield to the frames, unless those alone could
# fill the host and starve them (journal/other-districts-rate.md).
_NICENESS_BY_ROLE = dict.fromkeys(SERVER_ROLES, 5) | {Role.EDGE: 0, Role.DEVICE: 0}
# A precomputed device's round trip absorbs its wait for a core, and nothing absorbs an edge's.
_DENSE_NICENESS_BY_ROLE = dict.fromkeys(SERVER_ROLES, 10) | {Role.EDGE: 0, Role.DEVICE: 8}
_MIN_DENSE_FRAMES_PER_CORE_S = 2000
_MAX_FRAMES_PER_CORE_S = 50
_PRECOMPUTED_FRAME_WEIGHT = 0.005  # of a full device's frame
_PRECOMPUTED_FRAME_TIME_S = 0.00011  # with the servers' share, on a host whose sibling threads are busy too
_FULL_DEVICE_NICENESS = 10
_MIN_DENSE_FRAME_RATE = 1000


def _count_cameras_per_core(devices: Sequence[DevicePlan]) -> float:
    """Return how many full devices share each core that the precomputed ones leave, and at least 1."""
    precomputed_core_count = _PRECOMPUTED_FRAME_TIME_S * sum(device.fps for device in devices if device.is_precomputed)
    full_count = sum(not device.is_precomputed for device in devices)
    return max(1, full_count / max(1, count_cores() - precomputed_core_count))


def _choose_full_device_niceness(plans: Sequence[DeviceProcessPlan]) -> int:
    """Return what full devices add to their niceness, where they could starve a few dense processes of CPU."""
    rates = [sum(device.fps for device in plan.devices) for plan in plans if plan.devices[0].is_precomputed]
    is_outnumbered = 2 * len(rates) < len(plans)
    return _FULL_DEVICE_NICENESS if is_outnumbered and max(rates, default=0) >= _MIN_DENSE_FRAME_RATE else 0


class Host:
    """Hosts pass the stages of the start and of the end together. A restarted host passes the earlier ones at once."""

    def __init__(
        self,
        scenario: Scenario,
        configuration: Configuration,
        layout: Layout,
        placement: Placement,
        hosts: HostGroup,
        display: monitor.Display,
    ) -> None:
        self._scenario, self._configuration, self._layout = scenario, configuration, layout
        self._hosts, self._display = hosts, display
        self._device_host_indexes = placement.find_device_only_hosts()
        self._address = placement.addresses[placement.host_index]
        self._is_distributed = len(placement.addresses) > 1
        fleet = Fleet(scenario)
        plans = [plan for index, plan in enumerate(fleet.processes) if placement.is_local(Role.DEVICE, index)]
        self._devices = [device for plan in plans for device in plan.devices]
        self._table = FaultTable.create(layout.table_path, [role for role, _ in assign_rows(configuration, fleet)])
        self._operator = Runtime(configuration, Role.OPERATOR, OPERATOR_NAME)
        self._feed_observer = FeedObserver(
            self._operator, self._devices, scenario.duration_s, host_count=len(placement.addresses)
        )
        self._state = HostState.read_file(layout.state_path)
        self._names_by_process = {
            (role, endpoint.name): [endpoint.name]
            for role in SERVER_ROLES
            for index, endpoint in enumerate(configuration.get_endpoints(role))
            if placement.is_local(role, index)
        } | {(Role.DEVICE, plan.name): [device.device_id for device in plan.devices] for plan in plans}
        self._device_process_count = len(plans)
        if any(plan.is_precomputed or not scenario.fleet.forks_for_training for plan in self._devices):
            self._names_by_process |= {(Role.DEVICE, name): [] for name in list_trainer_names(len(self._devices))}
        if hosts.host_index == 0 and len(fleet.devices) >= MIN_CONTRIBUTOR_COUNT:
            self._names_by_process[Role.OPERATOR, APPROVER_NAME] = []
        arguments = [str(layout.output_directory), str(layout.data_directory), str(len(self._devices))]
        arguments.append(str(_count_cameras_per_core(self._devices)))
        arguments.append(str(_choose_full_device_niceness(plans)))
        self._launcher = Launcher(SimulationProgram, arguments, layout.log_directory, self._receive_notification)
        self._device_kinds = {
            plan.name: PRECOMPUTED_DEVICE if plan.devices[0].is_precomputed else FULL_DEVICE for plan in plans
        }
        self._unprepared_names = set(self._device_kinds)
        self._cpu_meter = CpuMeter(self._launcher, self._get_process_kind)
        frame_rate = sum(each.fps * (_PRECOMPUTED_FRAME_WEIGHT if each.is_precomputed else 1) for each in self._devices)
        if 0 < frame_rate <= _MAX_FRAMES_PER_CORE_S * count_cores():
            self._launcher.niceness_by_role |= _NICENESS_BY_ROLE
        if sum(each.fps for each in self._devices) >= _MIN_DENSE_FRAMES_PER_CORE_S * count_cores():
            self._launcher.niceness_by_role |= _DENSE_NICENESS_BY_ROLE
        self._controllers = {
            (role, name): ProcessController(
                self._launcher, role, name, [configuration.get_data_directory(role, each) for each in member_names]
            )
            for (role, name), member_names in self._names_by_process.items()
        }
        self._injector = Injector(
            scenario,
            configuration,
            fleet,
            table=self._table,
            controllers=self._controllers,
            hosts=hosts,
            find_leader_name=self._find_leader_name,
            snapshot_directory=layout.snapshot_directory,
            injected_faults=self._state.injected_faults,
            print_message=display.print_message,
        )
        self._background_tasks: set[asyncio.Task[object]] = set()
        self._is_supervising = False

    async def run_scenario(self) -> None:
        """Leave a complete history. Any failure of a background task ends the run."""
        async with self._launcher, self._run_background_tasks():
            self._start_task(
                monitor.follow_progress(self._table, self._hosts, self._count_online_devices, self._display)
            )
            if await self._hosts.get_values("start", 0):
                await self._resume_processes()
            else:
                await self._start_processes()
            self._hosts.allow_lost_hosts(self._device_host_indexes)
            await self._run_faults()
            await self._finish_run()

    async def _start_processes(self) -> None:
        self._display.print_message("starting the servers")
        for stage in START_STAGES:
            await self._start_roles(stage)
        authority = Authority(self._layout.deployment_directory / AUTHORITY_DIRECTORY_NAME)
        plans = {each.device_id: build_budget_plan(self._scenario, self._configuration, each) for each in self._devices}
        self._display.print_message(f"enrolling and starting {len(plans)} devices")
        await enroll_local_devices(self._operator, authority, plans)
        await self._feed_observer.set_layouts()
        if self._is_distributed:
            await asyncio.to_thread(os.sync)  # The credentials must survive a power loss.
        await self._hosts.publish_value("enrolled")
        await self._start_roles((Role.DEVICE, Role.OPERATOR))
        await self._hosts.broadcast_value("start", lambda: encode_message(time.monotonic() + 3 * START_POLL_INTERVAL_S))
        self._table.header.start_monotonic_s = self._state.start_monotonic_s = await self._fetch_start_monotonic_s()

    async def _start_roles(self, roles: tuple[Role, ...]) -> None:
        keys = [key for key in self._controllers if key[0] in roles]
        processes = [await self._launcher.start_process(*key) for key in keys]
        timeout_s = HOST_TIMEOUT_S if self._is_distributed else _RECOVERY_TIMEOUT_S
        await wait_until_all_ready(processes, timeout_s + _MAX_START_CPU_S * len(self._devices) / count_cores())
        await self._hosts.synchronize_hosts(f"{roles[0]} ready")

    async def _resume_processes(self) -> None:
        self._display.print_message("rejoining the run")
        self._unprepared_names.clear()
        self._table.header.start_monotonic_s = self._state.resume_clock(await self._fetch_start_monotonic_s())
        self._is_supervising = True
        await asyncio.gather(*(controller.apply_state() for controller in self._controllers.values()))
        self._state.record_outage(self._names_by_process, self._table.get_time_s())

    async def _fetch_start_monotonic_s(self) -> float:
        start_s = decode_message(await self._hosts.wait_for_value("start"), float)
        return start_s + await self._hosts.measure_clock_offset_s()

    async def _run_faults(self) -> None:
        self._is_supervising = True
        store_names = [name for role, name in self._controllers if role is Role.STORE]
        store_directories = [self._configuration.get_data_directory(Role.STORE, name) for name in store_names]
        samples = (self._state.memory_samples, self._state.store_samples)
        await asyncio.sleep(self._table.header.start_monotonic_s - time.monotonic() - 1)
        first_sample = await asyncio.to_thread(self._cpu_meter.take_sample)
        tasks = [
            self._start_task(self._injector.run_faults()),
            self._start_task(self._feed_observer.observe_feed()),
            self._start_task(monitor.follow_idle_time(self._table)),
            self._start_task(monitor.sample_resources(self._launcher, self._table, store_directories, *samples)),
        ]
        while (remaining_s := self._scenario.duration_s + _LAST_RESULT_DELAY_S - self._table.get_time_s()) > 0:
            if self._is_distributed:
                await self._state.write_file(self._layout.state_path, self._table.get_time_s())
            await asyncio.sleep(min(remaining_s, _STATE_INTERVAL_S))
        self._state.cpu_usage = compute_usage(first_sample, await asyncio.to_thread(self._cpu_meter.take_sample))
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    async def _finish_run(self) -> None:
        self._display.print_message("recovering the servers and reading the final state")
        servers = [controller for controller in self._controllers.values() if controller.role is not Role.DEVICE]
        await asyncio.gather(*(controller.apply_state() for controller in servers))
        await self._hosts.synchronize_hosts("faults ended")
        for controller in servers:
            try:
                await asyncio.wait_for(controller.wait_until_serving(), _RECOVERY_TIMEOUT_S)
            except TimeoutError:
                raise DpsplitError(
                    f"{controller.role} {controller.name} did not recover within {_RECOVERY_TIMEOUT_S} s; "
                    f"see {self._layout.log_directory}"
                ) from None
        await wait_for_due_round(self._operator, self._scenario.duration_s)
        self._is_supervising = False
        devices = [process for process in self._launcher.processes.values() if process.role is Role.DEVICE]
        await self._launcher.stop_processes(devices, _DEVICE_STOP_TIMEOUT_S)
        shared_state = HostState(
            injected_faults=select_local_faults(self._scenario, self._state), crashes=self._state.crashes
        )
        await self._hosts.publish_value("state", encode_message(shared_state))
        values = await self._hosts.wait_for_all_values("state")
        states = [
            decode_message(value, HostState) for index, value in values.items() if index != self._hosts.host_index
        ]
        record = build_run_record(self._scenario, self._configuration, self._devices, self._state, states)
        record = msgspec.structs.replace(record, device_process_count=self._device_process_count, address=self._address)
        write_run_record(self._layout.history_directory, record)
        await record_final_state(self._layout.history_directory, self._operator)
        had_faults = any(fault.role in (Role.EDGE, Role.FEED) for fault in record.faults)
        await self._feed_observer.write_observations(self._layout.history_directory, had_faults=had_faults)
        await self._hosts.synchronize_hosts("final state read")

    async def _find_leader_name(self, role: Role) -> str:
        if role is Role.COORDINATOR:
            return (await self._hosts.wait_for_value(f"leader/{role}")).decode()
        while (name := await find_leader_name(self._operator)) is None:  # noqa: ASYNC110
            await asyncio.sleep(_LEADER_POLL_INTERVAL_S)
        return name

    def _get_process_kind(self, process: Process) -> str:
        return self._device_kinds.get(process.name, TRAINER) if process.role is Role.DEVICE else process.role.value

    def _count_online_devices(self) -> int:
        keys = [key for key, process in self._launcher.processes.items() if key[0] is Role.DEVICE and process.is_ready]
        return sum(len(self._names_by_process[key]) for key in keys)

    def _receive_notification(self, process: Process, kind: str, values: dict[str, Any]) -> None:
        controller = self._controllers[process.role, process.name]
        if kind == FAULT_TRIGGERED:
            self._injector.observe_trigger((process.role, process.name), values["fault_index"])
        elif kind == DEVICES_PREPARED:
            self._unprepared_names.discard(process.name)
            self._table.header.may_devices_start = not self._unprepared_names
        elif kind == fork_server.REAPED:
            self._cpu_meter.add_reaped_time(process, values["cpu_s"])
        elif kind == fork_server.EXITED and self._is_supervising and not controller.is_exit_expected:
            self._state.crashes.append(f"at {self._table.get_time_s():.1f} s, {process.build_exit_error()}")
            self._report_problem(f"crash: {process.build_exit_error()}")
            self._start_task(controller.restart_after_crash())
        elif kind == "worker_crashed" and self._is_supervising:
            self._state.crashes.append(
                f"at {self._table.get_time_s():.1f} s, a worker of {process.name} raised an exception"
            )
            self._report_problem(f"crash: a worker of {process.name}")
        elif kind == "leadership_acquired":
            self._start_task(self._hosts.put_value(f"leader/{process.role}", 0, process.name.encode()))
        elif kind == "version_committed" and values["contributor_count"]:
            self._display.print_message("version {version} committed from {contributor_count} devices".format(**values))
        elif kind == VERSION_JUDGED:
            self._display.print_message(values["message"])
        elif kind == "round_aborted":
            self._display.print_message("round {round_number} aborted: {reason}".format(**values))

    def _report_problem(self, text: str) -> None:
        self._display.print_message(text)
        self._start_task(self._hosts.report_problem(text))

    def _start_task(self, coroutine: Coroutine[Any, Any, object]) -> asyncio.Task[object]:
        task = self._task_group.create_task(coroutine)
        self._background_tasks.add(task)
        task.add_done_callback(self._background_tasks.discard)
        return task

    @contextlib.asynccontextmanager
    async def _run_background_tasks(self) -> AsyncIterator[None]:
        try:
            async with asyncio.TaskGroup() as self._task_group:
                try:
                    yield
                finally:
                    self._is_supervising = False
                    self._launcher.on_notification = None
                    for task in self._background_tasks:
                        task.cancel()
        except ExceptionGroup as group:
            raise group.exceptions[0] from group.exceptions[0].__cause__
        finally:
            await self._operator.client.close()
