"""The slow work of a camera's process: it prepares models and computes updates, beside the frames."""

import asyncio
import dataclasses
import logging
import os
import time
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.child_process import compute_in_child
from dpsplit.common.errors import DpsplitError
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.device import link_messages
from dpsplit.device.camera.frame_processor import FrameProcessor
from dpsplit.device.frames import Camera
from dpsplit.device.source.memory import lock_memory
from dpsplit.device.training.training_data import TrainingFrame, UpdateSource
from dpsplit.privacy.update_mechanism import UpdateMechanism

# Computes an update outside the calling process, within a timeout in seconds.
UpdateRunner = Callable[
    [UpdateSource, Model, list[TrainingFrame], UpdateMechanism, float], Awaitable[NDArray[np.int64]]
]

_NICENESS = 10  # on Linux it belongs to one thread, so the frames' thread keeps its priority

_logger = logging.getLogger(__name__)
# One thread serves all cameras, so that the later ones find the first one's session.
_model_loader = ThreadPoolExecutor(1, "models", os.nice, (_NICENESS,))


async def _compute_update_in_child(
    source: UpdateSource, model: Model, frames: list[TrainingFrame], mechanism: UpdateMechanism, timeout_s: float
) -> NDArray[np.int64]:
    return await compute_in_child(_compute_locked_update, source, model, frames, mechanism, timeout_s=timeout_s)


def _compute_locked_update(
    source: UpdateSource, model: Model, frames: list[TrainingFrame], mechanism: UpdateMechanism
) -> NDArray[np.int64]:
    lock_memory()
    return source.compute_update(model, frames, mechanism)


class ModelWork:
    """Answers the link's messages about models. Its owner cancels `tasks` at the end."""

    def __init__(
        self,
        processor: FrameProcessor,
        graphs: Graphs,
        camera: Camera,
        send_message: Callable[[object], None],
        run_update: UpdateRunner | None = None,
    ) -> None:
        self._processor = processor
        self._send_message = send_message
        self._model = self._replaced_model = processor.detector.model  # the link's
        self._source = UpdateSource(graphs, camera.label_directory, camera.view.letterbox)
        self._run_update = run_update or _compute_update_in_child
        self.tasks: set[asyncio.Task[None]] = set()

    def handle_message(self, message: object) -> None:
        match message:
            case link_messages.CheckModel():
                self._start_task(self._check_model(message.model))
            case link_messages.LoadCheckedModel():
                self._processor.queue_model(self._checked_model, message.first_slot_number)
                self._replaced_model = self._model
                self._model = self._checked_model
            case link_messages.RestoreModel():
                self._model = self._replaced_model
                self._processor.queue_model(self._model, 0)
            case link_messages.CollectTrainingFrames():
                self._processor.collect_training_frames(message.times_s)
            case link_messages.DiscardTrainingFrames():
                self._processor.discard_training_frames()
            case link_messages.ComputeUpdate():
                self._start_task(self._compute_update(message, list(self._processor.training_frames)))

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self.tasks.discard)

    async def _check_model(self, model: Model) -> None:
        preparation = _model_loader.submit(self._processor.detector.prepare_model, model)
        try:
            await asyncio.wrap_future(preparation)
        except DpsplitError as error:
            self._send_message(link_messages.ModelChecked(model.digest, error))
        else:
            self._checked_model = model
            self._send_message(link_messages.ModelChecked(model.digest, None))

    async def _compute_update(self, request: link_messages.ComputeUpdate, frames: list[TrainingFrame]) -> None:
        timeout_s = request.due_at_s - time.monotonic()
        try:
            if not frames:
                raise DpsplitError("no frame was available for training")
            source = dataclasses.replace(self._source, network_name=self._processor.detector.network.name)
            update = await self._run_update(source, request.model, frames, request.mechanism, timeout_s)
        except (DpsplitError, OSError) as error:
            _logger.warning("no update was computed within %.1f s: %r", timeout_s, error)
            return
        await asyncio.sleep(request.due_at_s - time.monotonic())
        self._send_message(link_messages.UpdateComputed(request.due_at_s, update))
