"""Keeps the private memory of thousands of device processes small. See journal/fork-server.md.

Dry runs before the fork let all devices share what a first use initialises.
"""

import asyncio
import contextlib
import ctypes
import gc
import io
import math
import mmap
import os
import statistics
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

import numpy as np
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from dpsplit.common import files
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.endpoints import LOOPBACK_HOST, AccountantEndpoint
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.emission import select_cells
from dpsplit.detector.frames import Pixels
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import load_initial_model
from dpsplit.detector.view import CameraView
from dpsplit.device.frames import Camera
from dpsplit.device.link import account_link
from dpsplit.launcher.initialization import OPERATOR_NAME
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.privacy.aggregation.masking import SEALING_SUITE, SEED_SIZE_BYTES, sum_masks
from dpsplit.privacy.levels import LEVEL_COSTS
from dpsplit.privacy.release import create_release
from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT, UpdateMechanism
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.tools.audit.canary import find_canary
from dpsplit.tools.simulation.loop_lag import LoopLag
from dpsplit.transport import resolver
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.runtime import Runtime

# The interpreter rewrites a function's bytecode after its first few calls.
_REPETITION_COUNT = 12
# After these events, the buffers of a model download or of an upload are free.
RELEASE_EVENTS = ("model_activated", "upload_sent")
_COLLECTION_INTERVAL_S = 0.5
_MEMORY_CHECK_INTERVAL_S = 10
_MAX_MEMORY_GROWTH_FACTOR = 2  # between full collections
_SHARED_THREAD_COUNT = 4  # further threads would only compete with the frames for the interpreter's lock
_SWITCH_INTERVAL_S = 0.0005  # after each system call, the event loop can wait this long for such a thread
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8

_c_library = ctypes.CDLL(None, use_errno=True)
_is_glibc = hasattr(_c_library, "malloc_trim")


def warm_frame_path(configuration: Configuration, graphs: Graphs, pixels: Pixels) -> float:
    """Fill the caches of the inference sessions, the model and its layout. Return the large network's time."""
    model, view = load_initial_model(configuration.model.path), CameraView(fps=1, warp_secret=b"warm-up")
    detector, layout = CameraDetector(graphs, model, view), model.spec.layout
    durations_s = []
    for index in range(2 * _REPETITION_COUNT):
        is_large = index < _REPETITION_COUNT
        detector.network.preferred_name = "large" if is_large else "small"
        start_s = time.thread_time()
        observation = detector.observe_frame(pixels, timestamp_s=index)
        if is_large:
            durations_s.append(time.thread_time() - start_s)
        else:
            detector.shift_observation(pixels, timestamp_s=index + 0.5)
        cells = select_cells(observation, layout=layout, sequence=index)
        find_canary(create_release(cells, cost=LEVEL_COSTS[index % len(LEVEL_COSTS)], layout=layout).payload)
        detector.decode_result(observation, None)
    for build_report in (Camera.build_description, Camera.build_settings):
        build_report(Camera(view=view), configuration.privacy)
    return statistics.median(durations_s)


def warm_update_noise(configuration: Configuration, device_count: int) -> None:
    """Run the sampler, and seal a seed once."""
    planned_count = max(MIN_CONTRIBUTOR_COUNT, min(device_count, configuration.rounds.max_invited_count))
    mechanism = UpdateMechanism(clip_norm=1, noise_multiplier=1, planned_count=planned_count, value_count=1)
    mechanism.add_noise_share(mechanism.clip_update(np.zeros(1)))
    # The first call imports six modules.
    SEALING_SUITE.encrypt(sum_masks([bytes(SEED_SIZE_BYTES)], 1).tobytes(), X25519PrivateKey.generate().public_key())


def warm_procedure_calls(configuration: Configuration) -> None:
    """Initialise OpenSSL and the HTTP client, with calls to a listener in this process."""
    endpoint = AccountantEndpoint(
        name=configuration.accountants[0].name, host=LOOPBACK_HOST, port=next(generate_free_ports())
    )
    configuration = configuration.model_copy(update={"accountants": (endpoint,)})

    async def call_listener() -> None:
        async with serve_methods(Runtime(configuration, endpoint.role, endpoint.name), {}):
            for _ in range(_REPETITION_COUNT):
                client = Runtime(configuration, Role.OPERATOR, OPERATOR_NAME).client
                await client.call_method(endpoint, GET_HEALTH, Empty(), timeout_s=60)
                await client.close()

    asyncio.run(call_listener())


def load_keys(credentials: Credentials) -> None:
    """A camera does this on its own board. Here it would delay the other devices' first calls."""
    _ = credentials.private_key, credentials.client_context


def limit_threads() -> None:
    """Call this before the process starts a thread."""
    os.environ["UV_THREADPOOL_SIZE"] = "1"  # libuv would start four threads for the first address look-up.
    if _is_glibc:
        _c_library.mallopt(_M_ARENA_MAX, 1)  # `malloc_trim` cannot shrink the heaps of other threads.
        for parameter in (_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD):  # Page faults would double the cost of a norm proof.
            _c_library.mallopt(parameter, 2**25)


@contextlib.contextmanager
def _open_unshared_file(path: Path) -> Iterator[BinaryIO]:
    """A simulated device's files are regular and have one writer, so a few system calls replace about 30.

    A rename over a file makes ext4 write that file at once. One call that overwrites a page is as safe from a kill.
    """
    buffer = io.BytesIO()
    yield buffer
    content = buffer.getvalue()
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        if os.fstat(file.fileno()).st_size <= len(content) <= mmap.PAGESIZE:
            file.write(content)
            return
    temporary_path = files.get_temporary_path(path)
    temporary_path.unlink(missing_ok=True)  # a crash may have left a link to a shared model
    temporary_path.write_bytes(content)
    temporary_path.replace(path)


def _collect_recent_garbage() -> None:
    """The interpreter's own collections follow the net number of allocations.

    Hundreds of devices replace objects without changing that number, so each of those took 50 to 200 ms.
    """
    gc.collect(1)
    asyncio.get_running_loop().call_later(_COLLECTION_INTERVAL_S, _collect_recent_garbage)


def _collect_all_garbage(max_block_count: int) -> None:
    """Trace all objects if memory has grown beyond `max_block_count`. Counting the blocks reads every pool of them."""
    if sys.getallocatedblocks() > max_block_count:
        gc.collect()
        max_block_count = _MAX_MEMORY_GROWTH_FACTOR * sys.getallocatedblocks()
    asyncio.get_running_loop().call_later(_MEMORY_CHECK_INTERVAL_S, _collect_all_garbage, max_block_count)


def prepare_shared_process() -> None:
    """Call this in the event loop of a process of precomputed devices.

    Their files are not synchronized: a host's disk cannot take four `fsync` calls for each grant of 40,000 devices.
    A killed process loses no write that way, and no guarantee depends on a device's disk.
    """
    os.fsync = lambda descriptor: None  # type: ignore[assignment]
    files.open_file_atomically = _open_unshared_file  # type: ignore[assignment]
    asyncio.timeout = LoopLag().create_timeout  # type: ignore[assignment]
    resolver._MAX_AGE_S = math.inf  # each lookup starts a thread, and no host of a simulation changes its address
    account_link._SUSPENSION_POLL_INTERVAL_S = math.inf  # a simulation does not outlast its host's suspension
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    gc.disable()
    _collect_recent_garbage()
    _collect_all_garbage(_MAX_MEMORY_GROWTH_FACTOR * sys.getallocatedblocks())
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_SHARED_THREAD_COUNT))


def release_free_memory() -> None:
    if _is_glibc:
        asyncio.get_running_loop().call_soon(_c_library.malloc_trim, 0)
