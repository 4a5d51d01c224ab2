"""Writes the training videos with DETR's labels, and caches the inputs and labels of the held-out cameras."""

import os
import pickle
import sys
from pathlib import Path

import av
import numpy as np
import real_cameras
from PIL import Image
from render_examples import build_input

from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.background import stack_blocks
from dpsplit.detector.frames import Letterbox, get_planes
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network

ROOT = Path(os.environ["SPLIT_ROOT"])
TEST_CAMERAS = "pets car_park hall warehouse freeway motorway driving night_street square stroller platform crossing"
# File name, frame step and the first frame.
TRAINING_VIDEOS = [
    ("ADL-Rundle-6.avi", 2, 0),
    ("ETH-Bahnhof.avi", 1, 400),
    ("ETH-Sunnyday.avi", 1, 0),
    ("KITTI-13.avi", 1, 30),
    ("KITTI-17.avi", 1, 0),
    ("TUD-Stadtmitte.avi", 2, 0),
    ("Traffic.mp4", 2, 0),
    ("Traffic2.mp4", 2, 0),
    ("WalkingPeople.mp4", 3, 0),
    ("WalkingPerson.mp4", 4, 0),
    ("basketball_practice.mp4", 2, 0),
    ("faces_and_gender.mp4", 4, 0),
    ("store-aisle-detection.mp4", 6, 1200),
    ("store.mp4", 2, 0),
    ("zara01.avi", 3, 0),
    ("2.hevc", 3, 0),
    ("3.hevc", 3, 0),
    ("9.hevc", 2, 0),
]
MAX_FRAME_COUNT, LABEL_STEP = 300, 3


def prepare_training_video(entry):
    from dpsplit.tools.pretraining.teacher import detect_objects, split_detections

    name, step, start = entry
    labels = {}
    with av.open(ROOT / "data" / name) as source, av.open(ROOT / "cache/videos" / f"{name}.mp4", "w") as output:
        stream = output.add_stream("libx264", 15, {"crf": "26", "preset": "fast", "threads": "1"})
        for number, frame in enumerate(source.decode(video=0)):
            index, remainder = divmod(number - start, step)
            if index >= MAX_FRAME_COUNT:
                break
            if remainder or index < 0:
                continue
            if index == 0:
                scale = (512 * 352 / (frame.width * frame.height)) ** 0.5
                stream.width, stream.height = (2 * round(side * scale / 2) for side in (frame.width, frame.height))
            image = frame.to_image()
            small = image.resize((stream.width, stream.height), Image.Resampling.BILINEAR)
            output.mux(stream.encode(av.VideoFrame.from_image(small)))
            if index % LABEL_STEP == 0:
                rows = split_detections(detect_objects(image, pixel_count=800 * 600))
                labels[index] = [part * np.array([1, *small.size * 2], np.float32) for part in rows]
        output.mux(stream.encode())
    return labels


def prepare_test_camera(name):
    camera = real_cameras.CAMERAS[name]
    path, labels = ROOT / "data" / camera.file_name, real_cameras.load_labels(ROOT / "data", name)
    frames = []
    for frame in real_cameras.read_frames(path, camera.frame_step):
        letterbox = Letterbox(frame.width, frame.height)
        frames.append(letterbox.resize_image(frame.to_ndarray(format="rgb24"), 2))
    fps = real_cameras.read_frame_rate(path) / camera.frame_step
    indexes, first = real_cameras.list_frame_indexes(name, len(frames), fps)
    scored = [number for number in range(first, len(indexes)) if indexes[number] in labels]
    scored = scored[:: max(1, round(len(scored) / 110))]
    kept = list(range(first - 45, len(indexes)))
    network, inputs, candidates = Network(load_graphs(), load_packaged_model()), [], []
    for number, index in enumerate(indexes):
        motion = network._background.compute_features(frames[index], number / fps)
        if number in kept:
            planes = get_planes(frames[index])
            inputs.append(build_input(planes, motion))
            candidates.append(
                network.detect_objects({"image": stack_blocks(planes)[None], "motion": stack_blocks(motion)[None]})
            )
    np.save(ROOT / f"cache/ram/test_{name}.npy", np.array(inputs))
    entry = {"letterbox": letterbox, "fps": fps, "min_height": camera.min_height * letterbox.source_height}
    entry |= {
        "labels": {kept.index(number): tuple(labels[indexes[number]]) for number in scored},
        "packaged": candidates,
    }
    (ROOT / f"cache/test_{name}.pickle").write_bytes(pickle.dumps(entry))
    return name, len(inputs), len(scored)


if sys.argv[1] == "test":
    for camera_name in TEST_CAMERAS.split():
        real_cameras.load_labels(ROOT / "data", camera_name)
    print(list(map_in_processes(prepare_test_camera, sys.argv[2:] or TEST_CAMERAS.split())))
else:
    from dpsplit.tools.pretraining.teacher import load_teacher

    load_teacher()
    (ROOT / "cache/videos").mkdir(exist_ok=True)
    results = map_in_processes(prepare_training_video, TRAINING_VIDEOS)
    document = {entry[0]: result for entry, result in zip(TRAINING_VIDEOS, results, strict=False)}
    (ROOT / "cache/videos/labels.pickle").write_bytes(pickle.dumps(document))
