"""An edge worker's head and feed, on releases that hold scripted boxes and no decoys."""

import time

import numpy as np

from dpsplit.counts.reporting.exchange import Releases
from dpsplit.counts.reporting.worker_feed import WorkerFeed
from dpsplit.detector.spec import DEFAULT_LOG_ASPECTS, ModelSpec
from dpsplit.privacy.cell_grid import compute_states
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.protocol.camera_layout import CameraLayout, Line, Zone
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.messages import CameraDescription

FPS = 10
COST = 32_000
CLASS_NAMES = ("pedestrian", "cyclist", "vehicle")
SPEC = ModelSpec(class_names=CLASS_NAMES, priority_class="cyclist", log_aspects=DEFAULT_LOG_ASPECTS)
FIXED_CAMERA = CameraDescription(640, 480, 1.0, FPS, "balanced", "1.0")
LAYOUT = CameraLayout((Line("gate", ((0.5, 1), (0.5, 0))),), (Zone("left", ((0, 0), (0.5, 0), (0.5, 1), (0, 1))),))
PERSON_SIZE = np.array([11.0, 28.0])


def build_boxes(centers, scores=0.9, class_index=0):
    boxes, centers = np.zeros((len(centers), 6), np.float32), np.reshape(centers, (-1, 2))
    boxes[:, :2], boxes[:, 2:4] = centers - PERSON_SIZE / 2, centers + PERSON_SIZE / 2
    boxes[:, 4], boxes[:, 5] = scores, class_index
    return boxes


# One person who crosses the line of LAYOUT forwards, and then 2 s of an empty street.
WALK = [build_boxes([(x, 100)]) for x in range(70, 190, 3)] + [build_boxes([])] * 2 * FPS


def build_payload(boxes, sequence, *, spec=SPEC, cost=COST, status=None):
    """The default `status` is the range of the number of boxes."""
    layout = spec.layout
    cells = layout.grid.encode_states(compute_states(boxes), boxes[:, 5].astype(np.intp), sequence).tolist()
    if sequence % STATUS_INTERVAL == 0:
        cells.append(layout.grid.cell_count + (min(len(boxes), 2) if status is None else status))
    content = np.unique(cells).astype(layout.index_dtype).tobytes()
    return content.ljust(layout.get_level(cost).payload_size_bytes, b"\xff")


class ScriptedWorker:
    def __init__(
        self, device_ids=("camera",), *, get_time_s=time.monotonic, sequence=1000, camera=FIXED_CAMERA, epoch=1
    ):
        """An `epoch` of 0 gives standby sessions."""
        self.feed, self.sequence = WorkerFeed(get_time_s, len(device_ids)), sequence
        self.layouts, self.idle_reasons, self._fps = [], {}, camera.fps
        self.session_count = len(device_ids)
        for session_id, device_id in enumerate(device_ids):
            self.feed.open_session(session_id, device_id, 1, camera)
            if epoch:
                self.feed.start_stream(session_id, epoch)

    def add_frame(self, boxes, *, version=1, spec=SPEC, cost=COST, status=None, is_counted=True):
        """Answer the same release for every session."""
        self.sequence, count = self.sequence + 1, self.session_count
        payload = build_payload(boxes, self.sequence, spec=spec, cost=cost, status=status)
        values = self.sequence, int(self.sequence * 1000 / self._fps), cost, version, is_counted
        payloads = np.frombuffer(payload * count, np.uint8).reshape(count, -1).copy()
        self.feed.process_releases(
            Releases(np.arange(count), *(np.full(count, item) for item in values), payloads), spec
        )

    def add_frames(self, frames, **options):
        for boxes in frames:
            self.add_frame(boxes, **options)

    async def exchange(self, command):
        self.layouts += [decode_message(update.layout, CameraLayout) for update in command.layouts if update.layout_id]
        return [self.feed.run_command(command, self.idle_reasons)]
