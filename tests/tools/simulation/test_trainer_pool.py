import asyncio
import multiprocessing

import numpy as np
import pytest

from dpsplit.detector.frames import Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import expand_frame
from dpsplit.device.training.training_data import TrainingFrame, UpdateSource
from dpsplit.privacy.update_mechanism import UpdateMechanism
from dpsplit.tools.simulation.frame_bank import CameraKind, build_frame_bank
from dpsplit.tools.simulation.trainer_pool import TrainerPool


@pytest.mark.parametrize(("is_moving", "has_labels"), [(False, True), (True, False)])
async def test_pool_returns_the_update_that_a_camera_computes(tmp_path, is_moving, has_labels):
    scene, graphs = build_frame_bank([CameraKind(is_moving=is_moving)], seed=0, frame_count=40)[0], load_graphs()
    frames = []
    for index in (2, 11, 20, 29):
        previous_pixels, pixels = (expand_frame(scene.get_frame(index - age)) for age in (1, 0))
        frames.append(
            TrainingFrame(
                previous_pixels, pixels, index, scene.clip.labels[scene.locate_frame(index)] if has_labels else None
            )
        )
    source = UpdateSource(graphs=graphs, label_directory=None, letterbox=Letterbox(256, 192))
    mechanism = UpdateMechanism(clip_norm=1e-3, noise_multiplier=2, planned_count=200, value_count=1)
    arguments = (source, load_packaged_model(), frames, mechanism, 300)
    pool = TrainerPool(lambda device_index, frame_index: scene.get_frame(frame_index), tmp_path / "models")
    trainer = multiprocessing.get_context("fork").Process(target=pool.serve_jobs, daemon=True)
    trainer.start()
    try:
        updates = await asyncio.gather(
            *(pool.compute_update(index, index % 2 or None, *arguments) for index in range(8))
        )
    finally:
        trainer.kill()
        trainer.join()
    expected_update = source.compute_update(*arguments[1:-1])
    assert expected_update.any()
    assert all(np.array_equal(update, expected_update) for update in updates)
