"""Converts Cityscapes and CamVid to one COCO data set of moving cameras. docs/accuracy.md has the results.

People come from CityPersons and from CamVid's masks. Cityscapes' vehicles are model-labelled: they are the teacher's
boxes that the masks confirm. Both data sets are for research only, so no packaged weights may derive from them.
"""

import json
import math
from pathlib import Path

from dpsplit.common.parallel import map_in_processes
from dpsplit.tools.pretraining.teacher import detect_objects, load_teacher

import numpy as np
import typer
from PIL import Image
from scipy import io, ndimage, optimize, spatial

from convert_real_footage import FACE_FRACTION, convert_camvid

PEDESTRIAN, CYCLIST, VEHICLE = range(3)
# A pix2pix pair holds a photograph and its mask, each squeezed from 2048 x 1024 to 256 x 256.
PAIR_SIDE, IMAGE_SIZE, ANNOTATION_SCALE = 256, (512, 256), 4
# Crops of the detector's input size, above the bonnet. Those of the val split are disjoint.
CROP_WIDTH, CROP_HEIGHT, CROP_LEFTS = 256, 192, {"train": (0, 128, 256), "val": (0, 256)}
BICYCLE_COLORS, VEHICLE_COLORS = [(119, 11, 32), (0, 0, 230)], [(0, 0, 142), (0, 0, 70), (0, 60, 100)]
MAX_COLOR_DISTANCE = 35
CITYPERSONS_RIDER, CITYPERSONS_IGNORED = 2, (0, 5)
MIN_VISIBLE_FRACTION, MIN_HEIGHT, MIN_VEHICLE_SCORE = 0.4, 13, 0.7
DEFAULT_FACE_SIZE = 13


def read_pair(path: Path) -> tuple[Image.Image, np.ndarray]:
    photograph, mask = (Image.open(path).crop((left, 0, left + PAIR_SIDE, PAIR_SIDE)) for left in (0, PAIR_SIDE))
    return photograph.resize(IMAGE_SIZE), np.asarray(mask.resize(IMAGE_SIZE, Image.Resampling.NEAREST), np.float32)


def find_people(mask: np.ndarray) -> np.ndarray:
    """JPEG compression blurs the colour of a thin person, but leaves it red."""
    return (mask[..., 0] - np.maximum(mask[..., 1], mask[..., 2]) > 45) & (mask[..., 1] < 110)


def find_colors(mask: np.ndarray, colors: list[tuple[int, int, int]]) -> np.ndarray:
    distances = spatial.distance.cdist(colors, mask.reshape(-1, 3)).min(0).reshape(mask.shape[:2])
    return ndimage.binary_opening(distances < MAX_COLOR_DISTANCE, np.ones((2, 3)))


def get_window(box: np.ndarray) -> tuple[slice, slice]:
    x0, y0, x1, y1 = np.maximum(box, 0).round().astype(int)
    return slice(y0, max(y1, y0 + 1)), slice(x0, max(x1, x0 + 1))


def get_visible_box(person: np.ndarray) -> np.ndarray:
    return np.concatenate([person[6:8], person[6:8] + person[8:10]]) / ANNOTATION_SCALE


def match_annotations(paths: list[Path], annotation_path: Path) -> list[np.ndarray]:
    """The pairs have lost their file names, so each gets the annotation whose boxes best cover its people."""
    records = io.loadmat(annotation_path)[f"{annotation_path.stem}_aligned"][0]
    annotations = [record["bbs"][0, 0].astype(float).reshape(-1, 10) for record in records]
    box_masks = np.zeros((len(annotations), *IMAGE_SIZE[::-1]), bool)
    for box_mask, people in zip(box_masks, annotations, strict=True):
        for person in people[people[:, 0] > 0]:
            box_mask[get_window(get_visible_box(person))] = True
    person_masks = np.stack(list(map_in_processes(lambda path: find_people(read_pair(path)[1]), paths)))
    vectors = [masks[:, ::2, ::2].reshape(len(masks), -1).astype(np.float32) for masks in (person_masks, box_masks)]
    first, second = (rows / np.linalg.norm(rows, axis=1, keepdims=True).clip(1) for rows in vectors)
    return [annotations[index] for index in optimize.linear_sum_assignment(first @ second.T, maximize=True)[1]]


def list_objects(photograph: Image.Image, mask: np.ndarray, people: np.ndarray) -> list[tuple[int, np.ndarray, bool]]:
    """Return each object's class, its corners, and whether it is ignored."""
    is_person, is_bicycle = find_people(mask), find_colors(mask, BICYCLE_COLORS)
    is_vehicle, objects = find_colors(mask, VEHICLE_COLORS), []
    for person in people:
        box = get_visible_box(person)
        is_visible = person[8] * person[9] >= MIN_VISIBLE_FRACTION * person[3] * person[4]
        is_confirmed = is_person[get_window(box)].sum() > 0.1 * np.prod(box[2:] - box[:2])
        if person[0] == CITYPERSONS_RIDER:  # a cyclist's box includes the bicycle
            window = get_window(box + (box[3] - box[1]) * np.array([-0.35, 0.4, 0.35, 0.35]))
            points = np.argwhere(is_bicycle[window])[:, ::-1] + (window[1].start, window[0].start)
            points = np.concatenate([points, box.reshape(2, 2)])
            box = np.concatenate([points.min(0), points.max(0)])
        if person[0] in CITYPERSONS_IGNORED or not (is_visible and is_confirmed):
            objects += [(PEDESTRIAN, box, True), (CYCLIST, box, True)]
        else:
            objects.append((CYCLIST if person[0] == CITYPERSONS_RIDER else PEDESTRIAN, box, False))
    for *corners, score, class_index in detect_objects(photograph):
        box = np.array(corners) * (IMAGE_SIZE * 2)
        is_confirmed = is_vehicle[get_window(box)].sum() > MIN_VISIBLE_FRACTION * np.prod(box[2:] - box[:2])
        if class_index == VEHICLE and score >= MIN_VEHICLE_SCORE and is_confirmed:
            objects.append((VEHICLE, box, False))
    for _, box, _ in objects:
        is_vehicle[get_window(box)] = is_person[get_window(box)] = False
    for class_index, is_unlabelled in ((VEHICLE, is_vehicle), (PEDESTRIAN, is_person & ~is_bicycle)):
        for rows, columns in ndimage.find_objects(
            ndimage.label(ndimage.binary_opening(is_unlabelled, np.ones((5, 6))))[0]
        ):
            objects.append((class_index, np.array([columns.start, rows.start, columns.stop, rows.stop]), True))
    return objects


def write_crops(path: Path, people: np.ndarray, output_directory: Path) -> list[tuple[dict, list[dict]]]:
    """Return the COCO image and annotations of each crop."""
    (photograph, mask), split, crops = read_pair(path), path.parent.name, []
    objects = list_objects(photograph, mask, people)
    for left in CROP_LEFTS[split]:
        name, annotations = f"cityscapes/{split}_{path.stem}_{left}.jpg", []
        photograph.crop((left, 0, left + CROP_WIDTH, CROP_HEIGHT)).save(output_directory / name, quality=97)
        for class_index, box, is_ignored in objects:
            x0, y0, x1, y1 = (box - (left, 0, left, 0)).clip(0, (CROP_WIDTH, CROP_HEIGHT) * 2).tolist()
            if (area := (x1 - x0) * (y1 - y0)) > 0:
                is_cut = area < MIN_VISIBLE_FRACTION * np.prod(box[2:] - box[:2])
                annotation = {"image_id": name, "category_id": class_index, "bbox": [x0, y0, x1 - x0, y1 - y0]}
                annotations.append(annotation | {"iscrowd": int(is_ignored or is_cut or y1 - y0 < MIN_HEIGHT)})
        crops.append(({"id": name, "file_name": name, "width": CROP_WIDTH, "height": CROP_HEIGHT}, annotations))
    return crops


def compute_face_sizes(document: dict) -> dict[str | int, float]:
    """Return each image's largest face, in input pixels."""
    heights = {image["id"]: image["height"] for image in document["images"]}
    sizes = dict.fromkeys(heights, 0.0)
    for row in document["annotations"]:
        if row["category_id"] != VEHICLE:
            size = row["bbox"][3] * FACE_FRACTION * CROP_HEIGHT / heights[row["image_id"]]
            sizes[row["image_id"]] = max(sizes[row["image_id"]], size)
    return sizes


def convert_datasets(
    cityscapes_directory: Path, citypersons_directory: Path, camvid_directory: Path, output_directory: Path
) -> None:
    """Write train.json, test.json (stills), val.json (video) and test_small_faces.json (faces of at most 13 pixels)."""
    convert_camvid(camvid_directory, output_directory)
    (output_directory / "cityscapes").mkdir(exist_ok=True)
    load_teacher()
    for split, file_name in (("train", "train.json"), ("val", "test.json")):
        paths = sorted((cityscapes_directory / split).glob("*.jpg"))
        jobs = list(zip(paths, match_annotations(paths, citypersons_directory / f"anno_{split}.mat"), strict=True))
        document = json.loads((output_directory / file_name).read_text())
        for crops in map_in_processes(lambda job: write_crops(*job, output_directory), jobs):
            for image, annotations in crops:
                document["images"].append(image)
                document["annotations"] += annotations
        (output_directory / file_name).write_text(json.dumps(document))
    face_sizes = compute_face_sizes(document)
    document["images"] = [image for image in document["images"] if face_sizes[image["id"]] <= DEFAULT_FACE_SIZE]
    document["annotations"] = [
        row for row in document["annotations"] if face_sizes[row["image_id"]] <= DEFAULT_FACE_SIZE
    ]
    (output_directory / "test_small_faces.json").write_text(json.dumps(document))
    print(json.dumps({"test_face_size": math.ceil(max(face_sizes.values()))}))


if __name__ == "__main__":
    typer.run(convert_datasets)
