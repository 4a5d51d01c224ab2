"""Join two runs of `dpsplit train --camera`. Usage: python merge_models.py FIXED_MODEL MOVING_MODEL OUTPUT"""

import sys
from pathlib import Path

from dpsplit.detector.model import build_model, load_model

fixed_model, moving_model = (load_model(Path(argument)) for argument in sys.argv[1:3])
weights = {
    name: (fixed_model if name.startswith("fixed.") else moving_model).weights[name] for name in fixed_model.weights
}
Path(sys.argv[3]).write_bytes(build_model(weights, fixed_model.class_names, fixed_model.metadata).content)
