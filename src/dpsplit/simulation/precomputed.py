"""Pixel work that is computed once per clip, ahead of a run, for the devices of `fleet.precomputed_fraction`."""

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import FRAME_RATE_HZ
from dpsplit.privacy.emission import EmittedObjects
from dpsplit.simulation.frame_bank import BankCamera

DRAW_COUNT = 4
_WARM_UP_STRIDE = 5  # every fifth frame of the clip gives the network its background


def observe_clip(detector: CameraDetector, scene: BankCamera) -> list[EmittedObjects]:
    """Return `DRAW_COUNT` consecutive draws of the objects of each frame of the clip."""
    first_index = next(index for index in range(2 * scene.frame_count) if scene.locate_frame(index) == 0)
    observations = [
        detector.observe_frame(scene.get_frame(first_index + offset), timestamp_s=offset / FRAME_RATE_HZ)
        for offset in (*range(1 - scene.frame_count, 0, _WARM_UP_STRIDE), *range(scene.frame_count))
    ][-scene.frame_count :]
    draws = [detector.draw_objects(observation) for observation in observations for _ in range(DRAW_COUNT)]
    empty_draws = {draw.status: draw for draw in draws if not len(draw.states)}  # one object stays in the cache
    return [draw if len(draw.states) else empty_draws[draw.status] for draw in draws]
