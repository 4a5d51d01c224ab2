import asyncio
import types

import pytest

from dpsplit.common.errors import DpsplitError
from dpsplit.detector.view import CameraView
from dpsplit.device.frames import Camera
from dpsplit.device.link_messages import ComputeUpdate, UpdateComputed
from dpsplit.device.model_work import ModelWork


@pytest.mark.parametrize("error", [None, DpsplitError("the graph failed"), TimeoutError()])
async def test_failed_gradient_raises_nothing_and_sends_no_update(error):
    """The trainer then sends a noised zero update on schedule."""

    async def run_update(*arguments):
        if error:
            raise error
        return "update"

    messages = []
    processor = types.SimpleNamespace(training_frames=["frame"])
    work = ModelWork(processor, None, Camera(view=CameraView(fps=1, warp_secret=None)), messages.append, run_update)
    work.handle_message(ComputeUpdate(None, None, 0))
    await asyncio.gather(*work.tasks)
    assert messages == ([] if error else [UpdateComputed(0, "update")])
