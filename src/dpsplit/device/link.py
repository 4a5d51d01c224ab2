"""The driver's `PixelWork`, as messages to the half of the device that holds the frames."""

import asyncio
import time
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.model import Model
from dpsplit.device import link_messages, transitions
from dpsplit.device.trainer import CHILD_START_UP_S
from dpsplit.privacy.update_mechanism import UpdateMechanism

_MODEL_POLL_INTERVAL_S = 0.5


class Link:
    """It reads each answer at a time of its own schedule, so nothing that follows shows how long the work took."""

    start_up_s = CHILD_START_UP_S

    def __init__(self, send_message: Callable[[object], None]) -> None:
        self._send_message = send_message
        self._model_check: link_messages.ModelChecked | None = None
        self._update: link_messages.UpdateComputed | None = None

    def encode_frame(self, request: transitions.EncodeFrame) -> None:
        self._send_message(request)

    def deliver_result(self, outcome: transitions.DeliverResult) -> None:
        self._send_message(outcome)

    def discard_training_frames(self) -> None:
        self._send_message(link_messages.DiscardTrainingFrames())

    async def load_model(self, model: Model) -> None:
        self._model_check = None
        self._send_message(link_messages.CheckModel(model))
        while self._model_check is None or self._model_check.digest != model.digest:  # noqa: ASYNC110
            await asyncio.sleep(_MODEL_POLL_INTERVAL_S)
        if self._model_check.error is not None:
            raise self._model_check.error
        self._send_message(link_messages.LoadCheckedModel())

    async def compute_update(self, model: Model, mechanism: UpdateMechanism, timeout_s: float) -> NDArray[np.int64]:
        due_at_s = time.monotonic() + timeout_s - min(timeout_s / 8, 0.5)
        self._send_message(link_messages.ComputeUpdate(model, mechanism, due_at_s))
        await asyncio.sleep(timeout_s)
        self.read_messages()
        update, self._update = self._update, None
        if update is None or update.due_at_s != due_at_s:
            raise TimeoutError("the camera's process has sent no update")
        return update.clipped_update

    def read_messages(self) -> None:
        """Pass the messages that wait, if any, to `handle_message`."""

    def handle_message(self, message: object) -> None:
        match message:
            case link_messages.ModelChecked():
                self._model_check = message
            case link_messages.UpdateComputed():
                self._update = message
