import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from dpsplit.detector import replies
from dpsplit.detector.replies import Reply, decode_reply
from tests.support.replies import encode_reply


def test_reply_keeps_boxes_classes_and_track_ids() -> None:
    boxes = np.array([[10, 20, 22, 55, 0.8, 0], [100, 90, 250, 190, 0.3, 127]], np.float32)
    decoded = decode_reply(encode_reply(Reply(boxes, np.array([7, 2**16 + 256]), 0.8)))
    np.testing.assert_allclose(decoded.boxes[:, :4], boxes[:, :4], atol=1.5)
    np.testing.assert_allclose(decoded.boxes[:, 4:], boxes[:, 4:], atol=0.002)
    assert (decoded.track_ids.tolist(), decoded.activity) == ([7, 256], 0.8)


def test_reply_for_an_empty_street_has_no_bytes() -> None:
    assert encode_reply(Reply(np.empty((0, 6), np.float32), np.empty(0, np.int64), 0)) == b""


@given(st.binary(max_size=1200))
def test_every_byte_string_is_a_valid_reply(content: bytes) -> None:
    boxes, track_ids, activity = decode_reply(content)
    assert len(boxes) == len(track_ids) <= replies.MAX_BOX_COUNT
    assert np.isfinite(boxes).all()
    assert (boxes[:, 2:4] > boxes[:, :2]).all()
    assert 0 <= activity == replies.get_activity(content) <= 1
