"""Writes how often each cut-out cyclist is pasted: never if DETR no longer recognises it, and a bicycle most often.

Usage: weigh_cyclists.py PHOTOGRAPHS. It writes beside that output of pack_photographs.py.
"""

import json
import sys
from pathlib import Path

import torch
from pack_photographs import read_photographs
from PIL import Image

from dpsplit.common.parallel import map_in_processes
from dpsplit.scenes.sprites import CYCLIST
from dpsplit.tools.pretraining import teacher
from dpsplit.tools.pretraining.collages import cut_out_objects

COCO_INDEXES = [1, 2, 4]  # person, bicycle, motorcycle
BICYCLE_WEIGHT = 4


@torch.inference_mode()
def weigh_cyclist(pixels):
    cutout = Image.fromarray(pixels)
    cutout = cutout.resize([round(side * 260 / max(cutout.size)) for side in cutout.size], Image.Resampling.BICUBIC)
    image = Image.new("RGB", (384, 384), (140, 140, 140))
    image.paste(cutout, ((384 - cutout.width) // 2, (384 - cutout.height) // 2), cutout)
    model = teacher.load_teacher()
    hidden = model.model(teacher.normalize_image(image).to(teacher.get_fast_dtype())).last_hidden_state[0].float()
    person, bicycle, motorcycle = model.class_labels_classifier(hidden).softmax(1)[:, COCO_INDEXES].amax(0).tolist()
    if min(person, max(bicycle, motorcycle)) < 0.4:
        return 0
    return BICYCLE_WEIGHT if bicycle > motorcycle else 1


path = Path(sys.argv[1])
teacher.load_teacher()
weights = list(map_in_processes(weigh_cyclist, cut_out_objects(read_photographs(path))[CYCLIST]))
path.with_suffix(".json").write_text(json.dumps(weights))
print({weight: weights.count(weight) for weight in set(weights)})
