"""Converts PETS 2009 S2L1 to the YOLO format and CamVid to the COCO format. See journal/real-footage.md."""

import json
import shutil
from pathlib import Path
from xml.etree import ElementTree

import av
import numpy as np
import typer
from PIL import Image
from scipy import ndimage

PETS_SPLITS = {"train": range(550), "val": range(600, 795)}
PETS_FRAME_RATE_HZ = 7
CAMVID_MASK_VALUES = {"pedestrian": 9, "cyclist": 10, "vehicle": 8}
# Smaller components of a mask are fragments or distant objects, and become ignore regions.
CAMVID_MIN_HEIGHT, CAMVID_MIN_AREA = 20, 100
# The val split is frames 7959 to 8159 of a drive that the train split samples too. This range adds 10 s on each side.
CAMVID_VAL_DRIVE, CAMVID_EXCLUDED_FRAMES = "0016E5", range(7659, 8460)

app = typer.Typer(help=__doc__, add_completion=False)


@app.command("pets")
def convert_pets(video_path: Path, annotation_path: Path, output_directory: Path) -> None:
    """Split by time, with 7 s between the splits. The reference image is the median of the training frames."""
    with av.open(video_path) as container:
        frames = [frame.to_ndarray(format="rgb24") for frame in container.decode(video=0)]
    height, width, _ = frames[0].shape
    boxes = {
        int(frame.attrib["number"]): [
            [float(box.attrib[key]) for key in ("xc", "yc", "w", "h")] for box in frame.iter("box")
        ]
        for frame in ElementTree.parse(annotation_path).iter("frame")
    }
    sequences = []
    for split, frame_indexes in PETS_SPLITS.items():
        for kind in ("images", "labels"):
            (output_directory / kind / split).mkdir(parents=True, exist_ok=True)
        for index in frame_indexes:
            Image.fromarray(frames[index]).save(output_directory / f"images/{split}/{index}.jpg", quality=95)
            lines = [f"0 {x / width} {y / height} {w / width} {h / height}\n" for x, y, w, h in boxes[index]]
            (output_directory / f"labels/{split}/{index}.txt").write_text("".join(lines))
        sequences.append(
            f'[[sequences]]\nimages = "{split}/*"\nreference = "reference.png"\nframe_rate_hz = {PETS_FRAME_RATE_HZ}\n'
        )
    reference = np.median([frames[index] for index in PETS_SPLITS["train"][::5]], axis=0).astype(np.uint8)
    Image.fromarray(reference).save(output_directory / "reference.png")
    (output_directory / "sequences.toml").write_text("\n".join(sequences))
    (output_directory / "data.yaml").write_text("train: images/train\nval: images/val\nnames: [pedestrian]\n")


def extract_annotations(mask: np.ndarray, image_id: int) -> list[dict]:
    """Return one box per connected component. Objects of one class that touch share a box."""
    annotations = []
    for category_id, mask_value in enumerate(CAMVID_MASK_VALUES.values()):
        components, _ = ndimage.label(mask == mask_value, np.ones((3, 3)))
        for number, (rows, columns) in enumerate(ndimage.find_objects(components), start=1):
            box = [columns.start, rows.start, columns.stop - columns.start, rows.stop - rows.start]
            is_small = box[3] < CAMVID_MIN_HEIGHT or (components[rows, columns] == number).sum() < CAMVID_MIN_AREA
            annotations.append(
                {"image_id": image_id, "category_id": category_id, "bbox": box, "iscrowd": int(is_small)}
            )
    return annotations


@app.command("camvid")
def convert_camvid(camvid_directory: Path, output_directory: Path) -> None:
    """The train and test splits are stills, one per second. The val split is video at 15 frames/s."""
    categories = [{"id": index, "name": name} for index, name in enumerate(CAMVID_MASK_VALUES)]
    for split in ("train", "val", "test"):
        (output_directory / split).mkdir(parents=True, exist_ok=True)
        images, annotations = [], []
        for image_id, path in enumerate(sorted((camvid_directory / split).glob("*.png"))):
            drive, frame_name = path.stem.split("_")
            if split == "train" and drive == CAMVID_VAL_DRIVE and int(frame_name) in CAMVID_EXCLUDED_FRAMES:
                continue
            shutil.copy(path, output_directory / split)
            mask = np.asarray(Image.open(camvid_directory / f"{split}annot" / path.name))
            height, width = mask.shape
            images.append({"id": image_id, "file_name": f"{split}/{path.name}", "width": width, "height": height})
            annotations += extract_annotations(mask, image_id)
        document = {"images": images, "categories": categories, "annotations": annotations}
        (output_directory / f"{split}.json").write_text(json.dumps(document))
    (output_directory / "sequences.toml").write_text('[[sequences]]\nimages = "val/*"\n')


if __name__ == "__main__":
    app()
