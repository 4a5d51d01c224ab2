"""Low-priority processes that compute the gradients of all of a host's simulated devices.

A camera starts a process for each gradient. On one machine, that costs many times the gradient itself
(journal/simulated-training.md). The pool runs the same function on the same inputs; the device still adds the
noise, masks, pays and sends. It is part of the simulated device, and its CPU time is counted as the devices'.
"""

import asyncio
import contextlib
import fcntl
import functools
import hashlib
import os
import pickle
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, NoReturn

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import DpsplitError
from dpsplit.common.files import write_file_atomically
from dpsplit.common.parallel import count_cores
from dpsplit.detector.frames import Boxes, Pixels
from dpsplit.detector.model import Model, load_model
from dpsplit.detector.view import expand_frame
from dpsplit.device.training.training_data import TrainingFrame, UpdateSource
from dpsplit.privacy.update_mechanism import UpdateMechanism
from dpsplit.protocol.codec import encode_message

TRAINER_NAME_PREFIX = "trainer-"
_DEVICES_PER_TRAINER = 40
_MAX_TRAINER_COUNT = 16
_MAX_JOB_BYTES = 2**16
_QUEUE_BYTES = 2**22


class _Job(NamedTuple):
    device_index: int
    cached_clip_index: int | None  # precomputed devices of one clip share an update
    source: UpdateSource
    frames: list[tuple[int, Boxes | None]]  # the index and the labels; the trainer reads the pixels from the frame bank
    model_digest: bytes
    mechanism: UpdateMechanism
    deadline_s: float


def list_trainer_names(device_count: int) -> list[str]:
    count = min(1 + device_count // _DEVICES_PER_TRAINER, count_cores(), _MAX_TRAINER_COUNT)
    return [f"{TRAINER_NAME_PREFIX}{index}" for index in range(count)]


class TrainerPool:
    """Construct it before the fork. Jobs wait in one socket, each with the socket on which its device awaits it."""

    def __init__(self, read_frame: Callable[[int, int], Pixels], model_directory: Path) -> None:
        """`read_frame` takes the indexes of a device and of one of its frames."""
        self._read_frame = read_frame
        self._model_directory = model_directory
        self._load_model = functools.lru_cache(maxsize=2)(load_model)
        self._submission_socket, self._job_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._submission_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _QUEUE_BYTES)
        self._submission_socket.setblocking(False)
        model_directory.mkdir(exist_ok=True)

    async def compute_update(
        self,
        device_index: int,
        cached_clip_index: int | None,
        source: UpdateSource,
        model: Model,
        frames: list[TrainingFrame],
        mechanism: UpdateMechanism,
        timeout_s: float,
    ) -> NDArray[np.int64]:
        """With the two indexes bound, this is an `UpdateRunner`."""
        loop, deadline_s = asyncio.get_running_loop(), time.monotonic() + timeout_s
        if not (model_path := self._model_directory / model.digest.hex()).exists():
            own_path = self._model_directory / str(device_index)  # Other devices may be writing the same model.
            await asyncio.to_thread(write_file_atomically, own_path, model.content)
            own_path.replace(model_path)
        rows = [(frame.frame_index, frame.labels) for frame in frames]
        job = _Job(device_index, cached_clip_index, source, rows, model.digest, mechanism, deadline_s)
        device_socket, trainer_socket = socket.socketpair()
        with device_socket:
            with trainer_socket:
                socket.send_fds(self._submission_socket, [pickle.dumps(job)], [trainer_socket.fileno()])
            device_socket.setblocking(False)
            output = b""
            async with asyncio.timeout(deadline_s - time.monotonic()):
                while chunk := await loop.sock_recv(device_socket, 2**17):
                    output += chunk
        if len(output) != model.get_trainable_vector().size * np.dtype(np.int64).itemsize:
            raise DpsplitError("the trainer returned no complete update")
        return np.frombuffer(output, np.int64)

    def serve_jobs(self) -> NoReturn:
        # Unlike a high niceness, this policy gives up the core as soon as any other process wakes.
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True:
            content, descriptors, *_ = socket.recv_fds(self._job_socket, _MAX_JOB_BYTES, 1)
            job: _Job = pickle.loads(content)
            with socket.socket(fileno=descriptors[0]) as connection:
                if (remaining_s := job.deadline_s - time.monotonic()) > 0:
                    update = self._run_job(job) if job.cached_clip_index is None else self._run_cached_job(job)
                    connection.settimeout(remaining_s)
                    with contextlib.suppress(OSError):  # The device was killed or paused, or has stopped waiting.
                        connection.sendall(update.tobytes())

    def _run_cached_job(self, job: _Job) -> NDArray[np.int64]:
        """The cache is a directory, so that all trainers of the host share it."""
        key = hashlib.sha256(encode_message((job.cached_clip_index, job.model_digest, job.mechanism))).hexdigest()
        path = self._model_directory / f"update-{key}"
        with path.with_suffix(".lock").open("a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not path.exists():
                write_file_atomically(path, self._run_job(job).tobytes())
        return np.fromfile(path, np.int64)

    def _run_job(self, job: _Job) -> NDArray[np.int64]:
        frames = []
        for index, labels in job.frames:
            previous_pixels, pixels = (expand_frame(self._read_frame(job.device_index, index - age)) for age in (1, 0))
            frames.append(TrainingFrame(previous_pixels, pixels, index, labels))
        model = self._load_model(self._model_directory / job.model_digest.hex())
        return job.source.compute_update(model, frames, job.mechanism)
