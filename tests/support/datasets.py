"""Writes small data sets to disk."""

import yaml
from PIL import Image

from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.scenes.sprites import CLASS_NAMES


def write_file(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content.encode())
    return path


def write_image(path, size=(512, 384), color=(0, 0, 0), **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    Image.new("RGB", size, color).save(path, **options)
    return path


def write_synthetic_yolo_dataset(directory, *, clip_count, frame_count, class_names=CLASS_NAMES):
    """Write fixed-camera clips, at twice the detector's input size, as both splits. Return the path of data.yaml."""
    sequences = []
    (directory / "images").mkdir(parents=True)
    for seed in range(clip_count):
        clip = render_clip(SceneSettings(seed=2**41 + seed, frame_count=frame_count))
        empty_street = render_clip(SceneSettings(seed=2**41 + seed, frame_count=1, activity=0)).frames[0]
        Image.fromarray(empty_street.repeat(2, 0).repeat(2, 1)).save(directory / f"reference{seed}.png")
        sequences.append(f'[[sequences]]\nimages = "clip{seed}_*"\nreference = "reference{seed}.png"\n')
        for index, (frame, labels) in enumerate(zip(clip.frames, clip.labels, strict=True)):
            Image.fromarray(frame.repeat(2, 0).repeat(2, 1)).save(directory / f"images/clip{seed}_{index}.bmp")
            lines = [
                f"{class_index:.0f} {(x0 + x1) / 512} {(y0 + y1) / 384} {(x1 - x0) / 256} {(y1 - y0) / 192}\n"
                for class_index, x0, y0, x1, y1 in labels
            ]
            write_file(directory / f"labels/clip{seed}_{index}.txt", "".join(lines))
    write_file(directory / "sequences.toml", "".join(sequences))
    table = {"train": "images", "val": "images", "names": list(class_names)}
    return write_file(directory / "data.yaml", yaml.safe_dump(table))
