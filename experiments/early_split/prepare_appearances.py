"""Caches appearances of up to 10 s, each as 25 sampled frames with their background model and a subject's region.

Needs OpenCV 4, whose cascade in $SPLIT_ROOT/cache/cascade.xml finds the faces of the `door` videos. The door
attack reads the result too. Usage: prepare_appearances.py [GROUP ...], by default all groups.
"""

import copy
import itertools
import os
import pickle
import sys
from pathlib import Path

import cv2
import numpy as np
import real_cameras

from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.tools.audit.footage import _locate_head

ROOT = Path(os.environ["SPLIT_ROOT"])
# File name, frame step, group, and whether the attacker is scored on it.
VIDEOS = [
    ("vtest.avi", 1, "far", True),
    ("worker-zone-detection.mp4", 4, "near", True),
    ("WalkingPeople2.mp4", 2, "near", True),
    ("ETH-Pedcross2.avi", 1, "near", True),
    ("Venice-2.avi", 2, "near", True),
    ("face-demographics-walking-and-pause.mp4", 1, "door", True),
    ("cars_lp.mp4", 2, "plate", True),
    ("camvid/val.json", 1, "plate", True),
    ("person-bicycle-car-detection.mp4", 1, "plate", True),
    ("face-demographics-walking.mp4", 1, "door", False),
    ("one-by-one-person-detection.mp4", 1, "near", False),
    *(
        (name, 2, "near", False)
        for name in ("ADL-Rundle-6.avi", "ETH-Bahnhof.avi", "ETH-Sunnyday.avi", "TUD-Stadtmitte.avi")
    ),
    *(
        (name, 2, "near", False)
        for name in ("WalkingPeople.mp4", "WalkingPerson.mp4", "basketball_practice.mp4", "store.mp4")
    ),
    ("store-aisle-detection.mp4", 4, "near", False),
    ("people-detection.mp4", 1, "near", False),
    *((name, 2, "plate", False) for name in ("2.hevc", "9.hevc", "KITTI-13.avi", "Traffic.mp4", "car-detection.mp4")),
]


def collect_samples(entry):
    name, step, group, is_test = entry
    cv2.setNumThreads(0)
    path, cascade = ROOT / "data" / name, cv2.CascadeClassifier(str(ROOT / "cache/cascade.xml"))
    frames = [
        Letterbox(frame.width, frame.height).resize_image(frame.to_ndarray(format="rgb24"), 2)
        for frame in itertools.islice(real_cameras.read_frames(path, step), 700)
    ]
    first_frame = next(real_cameras.read_frames(path, step))
    letterbox = Letterbox(first_frame.width, first_frame.height)
    network, background, samples = (
        Network(load_graphs(), load_packaged_model()),
        np.median(frames[:: len(frames) // 20], 0),
        [],
    )
    for number, frame in enumerate(frames[:: len(frames) // 11][:11]):
        network.observe_frame(frame, 30.0 * number)
    for index in range(1, len(frames), 2 if group in ("door", "plate") else 3):
        network.observe_frame(frames[index - 1], 300.0)
        boxes = compute_local_boxes(network.compute_candidates(frames[index], 300.0))
        boxes = boxes[(boxes[:, 4] > 0.45) & ((boxes[:, 5] == 2) == (group == "plate"))]
        if not len(boxes):
            continue
        box = boxes[(boxes[:, 3] - boxes[:, 1]).argmax(), :4]
        if group == "door":
            if not len(
                faces := cascade.detectMultiScale(np.ascontiguousarray(frames[index]), 1.15, 5, minSize=(36, 36))
            ):
                continue
            x, y, width, _ = faces[faces[:, 2].argmax()]
            region = np.array([x - 0.2 * width, y - 0.32 * width, x + 1.2 * width, y + 1.08 * width])
            # The largest face need not belong to the tallest box.
            box = boxes[np.abs(boxes[:, 0] + boxes[:, 2] - x - width / 2).argmin(), :4]
        elif group == "plate":
            center, width = (
                2 * (box[:2] + (0.5, 0.68) * (box[2:] - box[:2])),
                0.55 * min(box[2] - box[0], 1.3 * (box[3] - box[1])),
            )
            region = np.r_[center - (width / 2, width * 0.19), center + (width / 2, width * 0.19)]  # noqa: RUF005
            if width < 16:
                continue
        else:
            region = 2 * _locate_head(box, frames[index], background)
        samples.append((frames[index - 1], frames[index], np.rint(region).astype(np.int64), box.copy(), index))
    if is_test:
        samples = samples[: len(samples) // 25 * 25][:100]
    print(
        name, len(samples), np.percentile([region[2] - region[0] for _, _, region, *_ in samples] or [0], [10, 50, 90])
    )
    model = copy.deepcopy(network._background)
    return {
        "name": name,
        "group": group,
        "is_test": is_test,
        "background": model,
        "samples": samples,
        "history": frames[:: len(frames) // 11][:11],
        "letterbox": letterbox,
    }


selected_videos = [video for video in VIDEOS if video[2] in sys.argv[1:] or not sys.argv[1:]]
results = list(map_in_processes(collect_samples, selected_videos))
(ROOT / "cache/ram/appearances.pickle").write_bytes(pickle.dumps(results))
