import pickle

import numpy as np
import pytest
from msgspec import structs

from dpsplit.device.link_messages import FrameDetected, SlotTiming
from dpsplit.privacy.emission import EmittedObjects


@pytest.mark.parametrize("timing", [None, SlotTiming(1.5, 2.5, 0.02, float("inf"))])
@pytest.mark.parametrize("object_count", [None, 0, 3])
def test_detected_frame_is_unchanged_by_pickling(object_count, timing):
    objects = None
    if object_count is not None:
        objects = EmittedObjects(2, np.random.default_rng(0).random((object_count, 4)), np.arange(object_count), True)
    frame = FrameDetected(7, 5, 0.4, b"digest", objects, timing)
    restored = pickle.loads(pickle.dumps(frame))
    assert structs.replace(restored, objects=None) == structs.replace(frame, objects=None)
    np.testing.assert_equal(restored.objects, objects)
