"""Starting weights from ImageNet: MobileNetV4-Conv-Small (Apache 2.0), from the Hugging Face Hub."""

from collections.abc import Mapping

import safetensors.torch
import torch
import torch.nn.functional as F
from huggingface_hub import hf_hub_download
from torch import Tensor

from dpsplit.common.errors import DpsplitError
from dpsplit.tools.pretraining.arithmetic import Arithmetic
from dpsplit.tools.pretraining.network import Convolution, LargeNetwork, convert_codes
from dpsplit.tools.pretraining.teacher import IMAGENET_DEVIATION, IMAGENET_MEAN

BACKBONE_NAME = "timm/mobilenetv4_conv_small.e2400_r224_in1k"
# The network's blocks, and those of the checkpoint that they start from. It omits the checkpoint's other blocks.
_BLOCK_NAMES = {f"middle_blocks.{index}": f"blocks.2.{source}" for index, source in enumerate((0, 1, 2, 5))} | {
    f"coarse_blocks.{index}": f"blocks.3.{index}" for index in range(2)
}
_PART_NAMES = {"first": "dw_start", "expansion": "pw_exp", "second": "dw_mid", "projection": "pw_proj"}
# A normalisation follows each layer, so a layer's scale is free. These bring its outputs into the int8 ranges.
_OUTPUT_GAIN, _MAX_OUTPUT = 0.5, 5.0
_STEM_STEP_COUNT = 600
_STEM_BATCH_SIZE = 8
_STEM_CROP_SIZE = 64


def _download_backbone() -> dict[str, Tensor]:
    try:
        return safetensors.torch.load_file(hf_hub_download(BACKBONE_NAME, "model.safetensors"))
    except OSError as error:
        raise DpsplitError(f"cannot download the backbone {BACKBONE_NAME}: {error}") from error


def initialize_network(network: LargeNetwork, sample_images: Tensor) -> None:
    """Load the backbone into a network with normalisation. `sample_images` is uint8 (frames, 3, rows, columns)."""
    checkpoint = _download_backbone()
    sources = {"downsampling": "blocks.1.0.bn1", "appearance": "blocks.1.1.bn1"} | {
        f"{block}.{part}": f"{source}.{source_part}.bn"
        for block, source in _BLOCK_NAMES.items()
        for part, source_part in _PART_NAMES.items()
    }
    with torch.no_grad():
        for name, layer in network.named_modules():
            if name in sources and isinstance(layer, Convolution):
                _load_layer(layer, checkpoint, sources[name])
        network.get_parameter("motion_output.normalization.weight").fill_(0.2)
    _fit_stem(network, checkpoint, sample_images)


def _load_layer(layer: Convolution, checkpoint: Mapping[str, Tensor], normalization_name: str) -> None:
    gains, biases = (_OUTPUT_GAIN * checkpoint[f"{normalization_name}.{name}"] for name in ("weight", "bias"))
    factors = (_MAX_OUTPUT / (2.5 * gains.abs() + biases.abs())).clamp(max=1)
    layer.weight.copy_(checkpoint[f"{normalization_name.rpartition('.')[0]}.conv.weight"])
    layer.get_parameter("normalization.weight").copy_(factors * gains)
    layer.get_parameter("normalization.bias").copy_(factors * biases)


def _fit_stem(network: LargeNetwork, checkpoint: Mapping[str, Tensor], sample_images: Tensor) -> None:
    """Fit the stem to the checkpoint's first three layers, which would take half of a frame's time."""
    layers = (
        ("conv_stem", "bn1", 2),
        ("blocks.0.0.conv", "blocks.0.0.bn1", 2),
        ("blocks.0.1.conv", "blocks.0.1.bn1", 1),
    )
    mean, deviation = (torch.tensor(values)[:, None, None] for values in (IMAGENET_MEAN, IMAGENET_DEVIATION))
    optimizer = torch.optim.Adam([*network.stem_input.parameters(), *network.stem_output.parameters()])
    for step in range(_STEM_STEP_COUNT):
        images = sample_images[torch.randint(len(sample_images), (_STEM_BATCH_SIZE,))]
        top, left = (int(torch.randint(size - _STEM_CROP_SIZE, ())) for size in images.shape[2:])
        images = images[..., top : top + _STEM_CROP_SIZE, left : left + _STEM_CROP_SIZE]
        # An output of the checkpoint is centred on the first pixel of a block, so its input is shifted.
        expected = ((images - mean) / deviation)[..., 2:, 2:]
        for name, normalization_name, stride in layers:
            weight = checkpoint[f"{name}.weight"]
            parts = ("running_mean", "running_var", "weight", "bias")
            statistics = [checkpoint[f"{normalization_name}.{part}"] for part in parts]
            maps = F.conv2d(expected, weight, None, stride, weight.shape[2] // 2)
            expected = F.batch_norm(maps, statistics[0], statistics[1], statistics[2], statistics[3]).relu()
        outputs = network.compute_stem(
            Arithmetic(), F.pixel_unshuffle(convert_codes(images, network.input_ranges["image"], torch.float32), 4)
        )
        optimizer.param_groups[0]["lr"] = 0.02 * (1 - step / _STEM_STEP_COUNT)
        optimizer.zero_grad()
        F.mse_loss(outputs[..., 1:-1, 1:-1], _OUTPUT_GAIN * expected[..., 1:-1, 1:-1]).backward()
        optimizer.step()
