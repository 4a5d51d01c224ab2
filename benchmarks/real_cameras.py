"""The real cameras of `real_footage.py`, with their labels and crossings. docs/accuracy.md lists the files' sources."""

import collections
import itertools
import json
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

from dpsplit.common.parallel import map_in_processes
from dpsplit.protocol.camera_layout import CameraLayout, Line

import av
import numpy as np
from PIL import Image

PETS_ANNOTATION_NAME = "PETS2009-S2L1.xml"
# The trajectories of `entrance` omit everyone from 96 s to 114 s.
MAX_DURATIONS_S = collections.defaultdict(lambda: 120, {"seq_eth.avi": 96})
TEACHER_FRAME_COUNT = 200
WARM_UP_S = 30
Crossings = collections.Counter[tuple[int, int]]  # by line index and direction index


class RealCamera(NamedTuple):
    """`lines` are (x0, y0, x1, y1) in fractions of the picture.

    `line_counts` has each line's (forward, backward) crossings where no complete trajectories exist. They are
    model-labelled, from images that stack the line's pixels of every frame.
    """

    file_name: str
    frame_step: int = 1  # brings the frame rate to 15 frames/s or less
    has_boxes: bool = True
    lines: tuple[tuple[float, float, float, float], ...] = ()
    line_counts: tuple[tuple[int, int], ...] = ()
    min_height: float = 0  # of a scored object, as a fraction of the picture's

    @property
    def layout(self) -> CameraLayout:
        return CameraLayout(tuple(Line(f"line {index}", (row[:2], row[2:])) for index, row in enumerate(self.lines)))


class FrameLabels(NamedTuple):
    """Rows of (class, x0, y0, x1, y1) in source pixels."""

    labels: np.ndarray
    ignore_regions: np.ndarray


def _build_rows(*heights: float, left: float = 0, right: float = 1) -> tuple[tuple[float, float, float, float], ...]:
    return tuple((left, y, right, y) for y in heights)


def _build_columns(*xs: float, top: float = 0, bottom: float = 1) -> tuple[tuple[float, float, float, float], ...]:
    return tuple((x, top, x, bottom) for x in xs)


_PETS_LINES = (*_build_columns(0.2, 0.35, 0.5, 0.65, 0.8), (0.6, 0.37, 0.92, 0.42), (0.66, 0.72, 0.96, 0.48))
_TRAM_LINES = _build_columns(0.4, 0.6, top=0.27, bottom=0.88)
_MOT_LINES = _build_columns(0.3, 0.5, 0.7)
CAMERAS = {
    "pets": RealCamera("vtest.avi", lines=_PETS_LINES),
    "car_park": RealCamera("person-bicycle-car-detection.mp4", lines=_build_rows(0.5, 0.7), line_counts=((0, 3),) * 2),
    "overhead": RealCamera("car-detection.mp4"),
    "hall": RealCamera("people-detection.mp4"),
    "freeway": RealCamera("video1.avi", lines=_build_rows(0.3, 0.5), line_counts=((0, 45), (0, 44))),
    "motorway": RealCamera("video2.avi", 2, lines=_build_rows(0.5, 0.7, left=0.28), line_counts=((0, 23),) * 2),
    "warehouse": RealCamera("worker-zone-detection.mp4", 4),
    "shopfront": RealCamera("zara01.avi", 2, lines=_build_columns(0.25, 0.5, top=0.38, bottom=0.8)),
    "bridge": RealCamera("Traffic2.mp4", 2, lines=_build_rows(0.7), line_counts=((78, 72),)),
    "aisle": RealCamera("store-aisle-detection.mp4", 4),
    "approach": RealCamera("Traffic.mp4", 2, has_boxes=False, lines=_build_rows(0.4, 0.6), line_counts=((11, 0),) * 2),
    "entrance": RealCamera("seq_eth.avi", 2, has_boxes=False, lines=_build_rows(0.45, 0.65, left=0.25, right=0.8)),
    # Its published trajectories omit more than half of the crossings.
    "tram_stop": RealCamera("seq_hotel.avi", 2, has_boxes=False, lines=_TRAM_LINES, line_counts=((11, 32), (10, 29))),
    "pairs": RealCamera(
        "pedestrian_survaillance.mp4", 2, has_boxes=False, lines=_build_columns(0.5), line_counts=((4, 0),)
    ),
    "portrait": RealCamera(
        "portrait.mp4", 2, has_boxes=False, lines=((0, 0.62, 1, 0.62), (0.85, 1, 0.85, 0)), line_counts=((8, 0),) * 2
    ),
    "driving": RealCamera("camvid/val.json", min_height=0.25),
    "sidewalk": RealCamera("ETH-Bahnhof.avi"),
    "promenade": RealCamera("ETH-Sunnyday.avi"),
    "shopping_street": RealCamera("ADL-Rundle-6.avi", 2),
    # These guided neither the packaged weights nor the head's settings.
    "night_street": RealCamera("ADL-Rundle-8.avi", 2, lines=_MOT_LINES),
    "square": RealCamera("Venice-2.avi", 2, lines=_MOT_LINES),
    "stroller": RealCamera("ETH-Pedcross2.avi", lines=_MOT_LINES),
    "highway": RealCamera(
        "CarsDrivingUnderBridge.mp4",
        2,
        has_boxes=False,
        lines=_build_rows(0.5, left=0.15, right=0.95),
        line_counts=((0, 52),),
    ),
    "plaza": RealCamera("ADL-Rundle-6.avi", 2, lines=_MOT_LINES),
    "town_centre": RealCamera("TUD-Stadtmitte.avi", 2, lines=_MOT_LINES),
    "station_walk": RealCamera("ETH-Bahnhof.avi", lines=_MOT_LINES),
    "sunny_walk": RealCamera("ETH-Sunnyday.avi", lines=_MOT_LINES),
    "platform": RealCamera("WalkingPeople2.mp4", 2),
    "crossing": RealCamera("pedestrian.mp4", 2),
    "dark_yard": RealCamera("night.mp4", 2),
}
CAMVID_FRAME_RATE_HZ = 15


def read_frame_rate(path: Path) -> float:
    if path.suffix == ".json":
        return CAMVID_FRAME_RATE_HZ
    with av.open(path) as container:
        return float(container.streams.video[0].average_rate)


def read_frames(path: Path, frame_step: int) -> Iterator[av.VideoFrame]:
    if path.suffix == ".json":
        for image in json.loads(path.read_text())["images"]:
            yield av.VideoFrame.from_image(Image.open(path.parent / image["file_name"]))
        return
    with av.open(path) as container:
        yield from itertools.islice(
            container.decode(video=0), 0, int(MAX_DURATIONS_S[path.name] * read_frame_rate(path)), frame_step
        )


def list_frame_indexes(name: str, frame_count: int, fps: float) -> tuple[list[int], int]:
    """Return the order in which a camera's frames are played, and the position of the first scored one.

    PETS, `entrance` and `tram_stop` are scored after their start. The others are short, so each is scored whole, after
    its own last 30 s. The drive is scored after itself in reverse.
    """
    warm_up_count = round(WARM_UP_S * fps)
    if name == "driving":
        return [*range(frame_count - 1, 0, -1), *range(frame_count)], frame_count - 1
    if name in ("pets", "entrance", "tram_stop"):
        return list(range(frame_count)), warm_up_count + 15 * (name == "entrance")  # its trajectories start then
    return [index % frame_count for index in range(-warm_up_count, frame_count)], warm_up_count


def count_crossings(trajectories: list[np.ndarray], lines: tuple[tuple[float, float, float, float], ...]) -> Crossings:
    """Every step of a trajectory of (x, y) rows across a line counts, without smoothing or hysteresis."""
    crossings = Crossings()
    for points, (index, (x0, y0, x1, y1)) in itertools.product(trajectories, enumerate(lines)):
        offsets = (points[:, 0] - x0 + 1j * (points[:, 1] - y0)) / complex(x1 - x0, y1 - y0)
        for step in np.flatnonzero(np.diff(offsets.imag > 0)):
            start, end = offsets[step : step + 2]
            if 0 <= start.real + (end.real - start.real) * start.imag / (start.imag - end.imag) <= 1:
                crossings[index, int(start.imag > 0)] += 1
    return crossings


def compute_count_error(counted: Crossings, expected: Crossings) -> float:
    """Return the sum of the absolute errors of each line and direction, relative to all expected crossings."""
    return ((counted - expected) + (expected - counted)).total() / expected.total()


def load_crossings(data_directory: Path, name: str, first_index: int) -> Crossings:
    """Return the crossings from the frame `first_index` of `read_frames` on."""
    camera = CAMERAS[name]
    if camera.line_counts or not camera.lines:
        return Crossings({key: int(count) for key, count in np.ndenumerate(camera.line_counts) if count})
    return count_crossings([rows[:, 1:] for rows in load_trajectories(data_directory, name, first_index)], camera.lines)


def load_trajectories(data_directory: Path, name: str, first_index: int) -> list[np.ndarray]:
    """Return each labelled object's rows of (time_s, x, y), from the frame `first_index` of `read_frames` on."""
    camera, path = CAMERAS[name], data_directory / CAMERAS[name].file_name
    if name == "pets":
        rows = _read_pets_rows(data_directory / PETS_ANNOTATION_NAME)
        frame_indexes, identities, points = rows[:, 0], rows[:, 1], rows[:, 2:4] + rows[:, 4:6] * (0, 0.5)
    elif (mot_path := path.with_suffix(".gt.txt")).exists():
        rows = np.loadtxt(mot_path, delimiter=",")
        frame_indexes, identities, points = rows[:, 0] - 1, rows[:, 1], rows[:, 2:4] + rows[:, 4:6] * (0.5, 1)
    else:  # The ETH and UCY format: positions on the ground, and the homography from (row, column) to them.
        rows, homography = (np.loadtxt(path.with_suffix(suffix)) for suffix in (".obsmat.txt", ".H.txt"))
        points = np.column_stack([rows[:, 2], rows[:, 4], np.ones(len(rows))]) @ np.linalg.inv(homography).T
        frame_indexes, identities, points = rows[:, 0], rows[:, 1], points[:, 1::-1] / points[:, 2:]
    frame = next(read_frames(path, 1))
    is_scored = frame_indexes >= first_index * camera.frame_step - 1
    is_scored &= frame_indexes < MAX_DURATIONS_S[path.name] * read_frame_rate(path)
    points /= (frame.width, frame.height)
    points[:, 1] = points[:, 1].clip(0.001, 0.999)  # a near person's feet are below the picture, and cross its lines
    rows = np.column_stack([frame_indexes / read_frame_rate(path), points])
    return [rows[is_scored & (identities == identity)] for identity in np.unique(identities[is_scored])]


def load_labels(data_directory: Path, name: str) -> dict[int, FrameLabels]:
    """Return labels by the index in `read_frames`. The teacher's labels are cached beside the video."""
    if not CAMERAS[name].has_boxes:
        return {}
    if name == "pets":
        return _read_pets_labels(data_directory / PETS_ANNOTATION_NAME)
    if name == "driving":
        return _read_coco_labels(data_directory / CAMERAS[name].file_name)
    camera = CAMERAS[name]
    if (mot_path := (data_directory / camera.file_name).with_suffix(".gt.txt")).exists():
        return _read_mot_labels(mot_path, camera.frame_step)
    cache_path = data_directory / f"{camera.file_name}.labels.json"
    if not cache_path.exists():
        cache_path.write_text(json.dumps(_label_with_teacher(data_directory / camera.file_name, camera.frame_step)))
    return {
        int(index): FrameLabels(*(np.array(rows, np.float32).reshape(-1, 5) for rows in entry))
        for index, entry in json.loads(cache_path.read_text()).items()
    }


def _read_pets_rows(path: Path) -> np.ndarray:
    """Return rows of (frame index, identity, centre x, centre y, width, height)."""
    return np.array(
        [
            [frame.attrib["number"], entry.attrib["id"], *(box.attrib[key] for key in ("xc", "yc", "w", "h"))]
            for frame in ElementTree.parse(path).iter("frame")
            for entry in frame.iter("object")
            for box in entry.iter("box")
        ],
        float,
    )


def _read_pets_labels(path: Path) -> dict[int, FrameLabels]:
    rows = _read_pets_rows(path)
    boxes = np.column_stack([np.zeros(len(rows)), rows[:, 2:4] - rows[:, 4:] / 2, rows[:, 2:4] + rows[:, 4:] / 2])
    return {int(index): FrameLabels(boxes[rows[:, 0] == index], np.empty((0, 5))) for index in np.unique(rows[:, 0])}


def _read_mot_labels(path: Path, frame_step: int) -> dict[int, FrameLabels]:
    """Read MOT15's rows of (frame number, identity, left, top, width, height, whether it is scored)."""
    rows = np.loadtxt(path, delimiter=",")
    boxes = np.column_stack([np.zeros(len(rows)), rows[:, 2:4], rows[:, 2:4] + rows[:, 4:6]])
    return {
        index: FrameLabels(*(boxes[(rows[:, 0] == number) & (rows[:, 6] == is_scored)] for is_scored in (1, 0)))
        for index, number in enumerate(range(1, int(rows[:, 0].max()) + 1, frame_step))
    }


def _read_coco_labels(path: Path) -> dict[int, FrameLabels]:
    document = json.loads(path.read_text())
    rows = np.array(
        [[row["image_id"], row["iscrowd"], row["category_id"], *row["bbox"]] for row in document["annotations"]]
    )
    rows[:, 5:] += rows[:, 3:5]
    return {
        index: FrameLabels(
            *(rows[(rows[:, 0] == image["id"]) & (rows[:, 1] == is_crowd), 2:] * 1.0 for is_crowd in (0, 1))
        )
        for index, image in enumerate(document["images"])
    }


def _label_with_teacher(path: Path, frame_step: int) -> dict[int, list]:
    from dpsplit.tools.pretraining.teacher import detect_objects, load_teacher, split_detections

    def label_frame(index: int) -> list:
        detections = detect_objects(images[index], pixel_count=800 * 600)
        return [(rows * (1, *images[index].size * 2)).tolist() for rows in split_detections(detections)]

    period = max(1, round(sum(1 for _ in read_frames(path, frame_step)) / TEACHER_FRAME_COUNT))
    images = {
        index: frame.to_image() for index, frame in enumerate(read_frames(path, frame_step)) if index % period == 0
    }
    load_teacher()
    return dict(zip(images, map_in_processes(label_frame, list(images)), strict=True))
