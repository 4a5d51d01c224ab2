import asyncio
from unittest import mock

import pytest

from dpsplit.common.errors import DpsplitError
from dpsplit.detector.view import CameraView
from dpsplit.device.camera.model_work import ModelWork
from dpsplit.device.frames import Camera
from dpsplit.device.link_messages import CheckModel, ComputeUpdate, LoadCheckedModel, RestoreModel, UpdateComputed


@pytest.mark.parametrize("error", [None, DpsplitError("the graph failed"), TimeoutError()])
async def test_failed_gradient_raises_nothing_and_sends_no_update(error):
    """The trainer then sends a noised zero update on schedule."""

    async def run_update(*arguments):
        if error:
            raise error
        return "update"

    messages = []
    processor = mock.Mock(training_frames=["frame"])
    work = ModelWork(processor, None, Camera(view=CameraView(fps=1, warp_secret=None)), messages.append, run_update)
    work.handle_message(ComputeUpdate(None, None, 0))
    await asyncio.gather(*work.tasks)
    assert messages == ([] if error else [UpdateComputed(0, "update")])


async def test_model_that_the_link_has_not_taken_is_undone():
    processor, new_model = mock.Mock(), mock.Mock()
    work = ModelWork(processor, None, Camera(view=CameraView(fps=1, warp_secret=None)), mock.Mock())
    work.handle_message(CheckModel(new_model))
    await asyncio.gather(*work.tasks)
    work.handle_message(LoadCheckedModel(7))
    work.handle_message(RestoreModel())
    assert processor.queue_model.call_args_list == [mock.call(new_model, 7), mock.call(processor.detector.model, 0)]
