"""What each process of a simulation runs: the production role, with a simulated clock, network and camera."""

import asyncio
import contextlib
import functools
import gc
import math
import os
import random
import signal
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from dpsplit.common.events import Event, Ready
from dpsplit.common.parallel import map_in_processes
from dpsplit.common.tasks import run_concurrently
from dpsplit.configuration.deployment import load_configuration
from dpsplit.configuration.endpoints import StoreEndpoint
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import Pixels
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_initial_model
from dpsplit.detector.view import CameraView
from dpsplit.device.camera.network_selector import NetworkSelector
from dpsplit.device.device import Device
from dpsplit.device.frames import Camera, DetectionResult, Frame
from dpsplit.device.link.budget import STEADY_AGE_S
from dpsplit.device.link.driver import Driver
from dpsplit.device.training.training_data import UpdateSource
from dpsplit.launcher import roles
from dpsplit.launcher.initialization import OPERATOR_NAME
from dpsplit.privacy.emission import EmittedObjects
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation import device_memory
from dpsplit.tools.simulation.approver import run_approver
from dpsplit.tools.simulation.canary_filter import is_suspect_message
from dpsplit.tools.simulation.cpu_usage import read_wait_s
from dpsplit.tools.simulation.fault_table import NO_TRIGGER, FaultTable
from dpsplit.tools.simulation.fleet import DevicePlan, Fleet
from dpsplit.tools.simulation.frame_bank import CameraKind, build_frame_bank
from dpsplit.tools.simulation.layout import Layout, assign_rows
from dpsplit.tools.simulation.link_delay import LinkDelay
from dpsplit.tools.simulation.link_runner import LinkRunner, choose_max_lag_s, compile_kernels
from dpsplit.tools.simulation.network import SimulatedNetwork
from dpsplit.tools.simulation.peer_relay import relay_peer_traffic
from dpsplit.tools.simulation.precomputed import ClipDraws, get_layout_table, observe_clip
from dpsplit.tools.simulation.precomputed_devices import EventClock, PrecomputedDevice
from dpsplit.tools.simulation.recorder import Recorder
from dpsplit.tools.simulation.scenario import Action, Scenario
from dpsplit.tools.simulation.shared_socket import MAX_ADVANCE_S, SharedSocket
from dpsplit.tools.simulation.simulated_camera import LoadShedder, SimulatedCamera, get_scene_index
from dpsplit.tools.simulation.start_pacer import StartPacer
from dpsplit.tools.simulation.timer_wheel import MIN_RESOLUTION_S, TimerWheel
from dpsplit.tools.simulation.trace import load_saved_trace
from dpsplit.tools.simulation.trainer_pool import TRAINER_NAME_PREFIX, TrainerPool
from dpsplit.transport.network import Network
from dpsplit.transport.runtime import Runtime

FAULT_TRIGGERED = "fault_triggered"
DEVICES_PREPARED = "devices_prepared"
START_POLL_INTERVAL_S = 0.5
# A clip takes 22 MB. Its count does not depend on the machine, so that the seed alone fixes the scenes.
_DEVICES_PER_CLIP, _MAX_CLIP_COUNT = 16, 64
# The interval of a process's batches is this fraction of the shortest round trip, which absorbs it, within limits.
_BATCH_ROUND_TRIP_FRACTION = 1 / 3
_MIN_BATCH_INTERVAL_S = 0.004
_MAX_BATCH_INTERVAL_S = 0.012
_MAX_HELD_REPLY_S = 0.5  # a process has room for the replies of this time
# At a low frame rate, wake-ups cost more than frames, so all processes share a coarse grid if no link has a delay.
_SPARSE_BATCH_INTERVAL_S, _MAX_SPARSE_FRAME_RATE = 0.02, 500
_MIN_HUGE_PAGE_DEVICE_COUNT = 100  # a huge page is a private copy of what the process may have shared
# The events that the runner follows, with the values that it needs of each.
_FORWARDED_EVENTS = {
    "ready": (),
    "leadership_acquired": (),
    "worker_crashed": (),
    "version_committed": ("version", "contributor_count"),
    "round_aborted": ("round_number", "reason"),
}


# Captures frames from the monotonic time 0, for the run's duration.
_RunSource = Callable[[float, float], Coroutine[Any, Any, None]]


class _RunningDevice(NamedTuple):
    runtime: Runtime
    recorder: Recorder
    driver: Driver
    run: Callable[[], Coroutine[Any, Any, None]]


class SimulationProgram:
    """The launcher's program. Whatever the constructor loads or computes, all processes share."""

    def __init__(
        self,
        output_directory: str,
        data_directory: str,
        local_device_count: str,
        cameras_per_core: str,
        full_device_niceness: str,
    ) -> None:
        self._layout = Layout(Path(output_directory), Path(data_directory))
        self._scenario = Scenario.model_validate_json(self._layout.scenario_path.read_bytes())
        self._configuration = load_configuration(self._layout.deployment_directory)
        fleet = Fleet(self._scenario)
        self._devices_by_process = {process.name: process.devices for process in fleet.processes}
        self._plans = fleet.devices
        self._cameras_per_core = float(cameras_per_core)
        self._full_device_niceness = int(full_device_niceness)
        self._devices_by_id = {plan.device_id: plan for plan in fleet.devices}
        self._table = FaultTable(self._layout.table_path)
        self._trace = load_saved_trace(self._layout.history_directory)
        self._rows = assign_rows(self._configuration, fleet)
        self._server_rows = {name: row for (role, name), row in self._rows.items() if role is not Role.DEVICE}
        for role in roles.SERVER_ROLES:
            roles.load_entry_point(role)
        host_frame_rate = int(local_device_count) * self._scenario.fleet.mean_fps
        self._shedder = LoadShedder(self._table, host_frame_rate, network := self._scenario.network)
        has_delay = network.round_trip_ms + network.jitter_ms > 0 or self._trace is not None
        self._has_sparse_frames = host_frame_rate <= _MAX_SPARSE_FRAME_RATE and not has_delay
        if int(local_device_count):
            cameras = [CameraKind(device.condition, device.is_moving, device.activity) for device in fleet.devices]
            clip_count = self._scenario.fleet.clip_count or min(1 + len(cameras) // _DEVICES_PER_CLIP, _MAX_CLIP_COUNT)
            self._scenes = build_frame_bank(
                cameras, seed=self._scenario.seed, clip_count=clip_count, object_count=self._scenario.fleet.object_count
            )
            self._graphs = load_graphs(self._configuration.model.graph_directory)
            pixels = self._scenes[0].get_frame(0)
            self._large_time_s = device_memory.warm_frame_path(self._configuration, self._graphs, pixels)
            self._clip_draws = self._observe_clips()
            device_memory.warm_update_noise(self._configuration, len(cameras))
            device_memory.warm_procedure_calls(self._configuration)
            if self._clip_draws:
                compile_kernels()
                is_suspect_message(b"")
                get_layout_table(load_initial_model(self._configuration.model.path).spec.layout)
            self._model_directory = self._layout.deployment_directory / "shared-models"
            self._trainer_pool = TrainerPool(self._read_frame, self._model_directory)

    async def run_process(self, role: Role, name: str, notify: Callable[..., None]) -> None:
        if name.startswith(TRAINER_NAME_PREFIX):
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            notify(Ready.name)
            self._trainer_pool.serve_jobs()
        if role is Role.OPERATOR:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            runtime = Runtime(self._configuration, role, OPERATOR_NAME)
            await run_approver(runtime, self._layout.deployment_directory, notify)
            return
        row = self._rows[role, name]
        if role is not Role.DEVICE:
            recorder = Recorder(self._layout.history_directory, role, name)
            network = recorder.wrap_network(SimulatedNetwork(self._table, row, self._server_rows, None))
            await self._run_server(self._build_runtime(role, name, row, network, recorder, notify))
            recorder.close()
            return
        device_memory.limit_threads()
        plans = self._devices_by_process[name]
        run_devices = self._run_precomputed_devices if plans[0].is_precomputed else self._run_full_devices
        await run_devices(plans, row, notify)

    def _observe_clips(self) -> dict[int, ClipDraws]:
        """Return the pixel work of each clip that a precomputed device uses, by clip index."""

        def observe_device_clip(index: int) -> list[EmittedObjects]:
            view = CameraView(fps=self._scenario.fleet.fps, warp_secret=os.urandom(32))
            return observe_clip(CameraDetector(self._graphs, model, view), self._scenes[index])

        model = load_initial_model(self._configuration.model.path)
        device_indexes = {
            self._scenes[plan.index].clip_index: plan.index for plan in self._plans if plan.is_precomputed
        }
        draws = map_in_processes(observe_device_clip, [*device_indexes.values()])
        return dict(zip(device_indexes, map(ClipDraws, draws), strict=True))

    def _read_frame(self, device_index: int, frame_index: int) -> Pixels:
        plan = self._plans[device_index]
        return self._scenes[device_index].get_frame(get_scene_index(plan.phase_s + frame_index / plan.fps))

    def _build_runtime(
        self, role: Role, name: str, row: int, network: Network, recorder: Recorder, notify: Callable[..., None]
    ) -> Runtime:
        trigger_indexes = self._table.trigger_indexes
        is_device = role is Role.DEVICE
        is_precomputed = is_device and self._devices_by_id[name].is_precomputed

        def on_event(event: Event) -> None:
            recorder.record_event(event)
            if not is_device and event.name in _FORWARDED_EVENTS:
                notify(event.name, **{key: getattr(event, key) for key in _FORWARDED_EVENTS[event.name]})
            elif not is_precomputed and event.name in device_memory.RELEASE_EVENTS:
                device_memory.release_free_memory()
            if (fault_index := int(trigger_indexes[row])) != NO_TRIGGER:
                fault = self._scenario.faults[fault_index]
                if fault.on_event == event.name:
                    trigger_indexes[row] = NO_TRIGGER
                    notify(FAULT_TRIGGERED, fault_index=fault_index)
                    os.killpg(0, signal.SIGSTOP if fault.action is Action.PAUSE else signal.SIGKILL)

        needs_events = not is_precomputed or any(fault.on_event for fault in self._scenario.faults)
        get_wall_time_s = functools.partial(self._table.get_wall_time_s, row, self._scenario.duration_s)
        return Runtime(
            self._configuration,
            role,
            name,
            network,
            get_wall_time_s,
            on_event if needs_events else recorder.record_event,
        )

    def _build_link_delay(self, plan: DevicePlan) -> LinkDelay:
        delay = LinkDelay(self._scenario.network)
        if self._trace is not None and plan.trace_position is not None:
            delay.replay_trace(self._trace, plan.trace_position * self._trace.duration_s, self._table)
        return delay

    async def _run_server(self, runtime: Runtime) -> None:
        coroutines, endpoint = [roles.run_server(runtime)], runtime.endpoint
        if isinstance(endpoint, StoreEndpoint) and endpoint.peer_listen_port:
            coroutines.append(relay_peer_traffic(endpoint, runtime.credentials, self._table, self._server_rows))
        with contextlib.suppress(asyncio.CancelledError):
            await run_concurrently(*coroutines)

    async def _run_full_devices(self, plans: Sequence[DevicePlan], row: int, notify: Callable[..., None]) -> None:
        os.nice(self._full_device_niceness)
        timers = TimerWheel(MIN_RESOLUTION_S, offset_s=random.uniform(0, MIN_RESOLUTION_S))
        slowdown_factor = self._cameras_per_core / len(plans)  # each device sees the CPU time of the whole process

        def create_device(plan: DevicePlan) -> tuple[_RunningDevice, SimulatedCamera]:
            recorder = Recorder(self._layout.history_directory, Role.DEVICE, plan.device_id)
            network = recorder.wrap_network(
                SimulatedNetwork(self._table, row, self._server_rows, self._build_link_delay(plan).draw_round_trip_s)
            )
            runtime = self._build_runtime(Role.DEVICE, plan.device_id, row, network, recorder, notify)

            def record_result(result: DetectionResult) -> None:
                recorder.record_result(result)
                self._table.values[self._table.locate_result_count(row, result.reason)] += 1

            def submit_frame(frame: Frame) -> None:
                device.submit_frame(frame if self._scenario.fleet.has_labels else frame._replace(labels=None))

            compute_in_pool = functools.partial(self._trainer_pool.compute_update, plan.index, None)
            device = Device(
                runtime,
                camera=Camera(
                    view=CameraView(fps=plan.fps, warp_secret=runtime.credentials.compute_keyed_digest(b"warp"))
                ),
                on_result=record_result,
                home_edge=self._configuration.edges[plan.district].name,
                graphs=self._graphs,
                run_update=None if self._scenario.fleet.forks_for_training else compute_in_pool,
                selector=NetworkSelector(
                    large_time_s=self._large_time_s, fps=plan.fps, cameras_per_core=self._cameras_per_core
                ),
            )
            recorder.get_candidates = device.results.get_candidates
            scene = self._scenes[plan.index]
            camera = SimulatedCamera(
                scene, recorder, submit_frame, self._shedder, timers, plan.phase_s, plan.fps, slowdown_factor
            )
            if self._cameras_per_core > 1:  # a host that the hypervisor slows has fewer cores than it counts
                camera.get_wait_s = functools.partial(read_wait_s, os.getpid())
            return _RunningDevice(runtime, recorder, device.driver, device.run), camera

        devices, cameras = zip(*map(create_device, plans), strict=True)
        await self._run_devices(devices, [camera.capture_frames for camera in cameras], notify)

    async def _run_precomputed_devices(
        self, plans: Sequence[DevicePlan], row: int, notify: Callable[..., None]
    ) -> None:
        device_memory.prepare_shared_process()
        # It delays the datagrams of links with a fault, or with a long round trip.
        timers = TimerWheel(MIN_RESOLUTION_S)
        shared_socket = SharedSocket(math.ceil(len(plans) * (2 + plans[0].fps * _MAX_HELD_REPLY_S)))
        clock = EventClock(len(plans))
        camera = Camera(view=CameraView(fps=plans[0].fps, warp_secret=b"unused"))
        update_source = UpdateSource(self._graphs, None, camera.view.letterbox)
        devices = []
        for index, plan in enumerate(plans):
            recorder = Recorder(
                self._layout.history_directory,
                Role.DEVICE,
                plan.device_id,
                is_precomputed=True,
                get_time_s=clock.get_time_s,
            )
            delay = self._build_link_delay(plan)
            network = SimulatedNetwork(
                self._table,
                row,
                self._server_rows,
                delay.draw_round_trip_s,
                timers.call_at,
                functools.partial(shared_socket.open_channel, index),
                max_advance_s=MAX_ADVANCE_S,
                get_time_s=clock.get_time_s,
            )
            recording_network = recorder.wrap_network(network, is_suspect_message)
            scene = self._scenes[plan.index]
            device = PrecomputedDevice(
                plan,
                self._build_runtime(Role.DEVICE, plan.device_id, row, recording_network, recorder, notify),
                recorder,
                index=index,
                network=recording_network,
                delay=delay,
                table=self._table,
                row=row,
                clock=clock,
                camera=camera,
                home_edge=self._configuration.edges[plan.district].name,
                scene=scene,
                draws=self._clip_draws[scene.clip_index],
                has_labels=self._scenario.fleet.has_labels,
                update_source=update_source,
                run_update=functools.partial(self._trainer_pool.compute_update, plan.index, scene.clip_index),
                model_directory=self._model_directory,
            )
            devices.append(device)
        max_lag_s = choose_max_lag_s(self._scenario.network, len(plans) * plans[0].fps)
        runner = LinkRunner(devices, shared_socket, clock, table=self._table, row=row, max_lag_s=max_lag_s)
        interval_s = _BATCH_ROUND_TRIP_FRACTION * self._scenario.network.round_trip_ms / 1000
        interval_s = min(max(interval_s, _MIN_BATCH_INTERVAL_S), _MAX_BATCH_INTERVAL_S)
        # A random offset keeps the processes of a busy host from waking together.
        schedule = (_SPARSE_BATCH_INTERVAL_S, 0) if self._has_sparse_frames else (interval_s, random.random())
        running_devices = [_RunningDevice(each.runtime, each.recorder, each.driver, each.run) for each in devices]
        await self._run_devices(
            running_devices,
            [runner.run_slots],
            notify,
            services=[lambda: runner.run_batches(*schedule)],
            prepare_frames=clock.cache_lines.use_huge_pages if len(plans) >= _MIN_HUGE_PAGE_DEVICE_COUNT else None,
        )

    async def _run_devices(
        self,
        devices: Sequence[_RunningDevice],
        sources: Sequence[_RunSource],
        notify: Callable[..., None],
        services: Sequence[Callable[[], Coroutine[Any, Any, None]]] = (),
        prepare_frames: Callable[[], Coroutine[Any, Any, None]] | None = None,
    ) -> None:
        """All devices of a host start together, once each has done the work that needs no server."""
        header = self._table.header
        start_pacer = StartPacer()
        offline_count = len(devices)
        for device in devices:
            device_memory.load_keys(device.runtime.credentials)
            device.driver.machine.suspend_video_timeout()  # The round of time 0 would omit devices without video.
            if self._scenario.fleet.has_steady_grants:
                device.driver.machine.budget.initial_age_s = STEADY_AGE_S

        async def run_device(device: _RunningDevice) -> None:
            await start_pacer.wait_for_turn()
            await run_concurrently(device.run(), report_online_state(device))

        async def report_online_state(device: _RunningDevice) -> None:
            nonlocal offline_count
            await device.driver.wait_until_online()
            offline_count -= 1
            if offline_count:
                return
            if prepare_frames:
                await prepare_frames()
            notify(Ready.name)

        async def capture_frames() -> None:
            while math.isinf(header.start_monotonic_s):  # noqa: ASYNC110 (another process writes the table)
                await asyncio.sleep(START_POLL_INTERVAL_S)
            gc.freeze()  # A full collection of hundreds of devices would take longer than a frame's deadline.
            await run_concurrently(*(source(header.start_monotonic_s, self._scenario.duration_s) for source in sources))

        with contextlib.suppress(asyncio.CancelledError):
            notify(DEVICES_PREPARED)
            while not header.may_devices_start:  # noqa: ASYNC110
                await asyncio.sleep(START_POLL_INTERVAL_S)
            await run_concurrently(*(run() for run in services), *map(run_device, devices), capture_frames())
        for device in devices:
            device.recorder.close()
        await asyncio.gather(*(device.runtime.client.close() for device in devices))
