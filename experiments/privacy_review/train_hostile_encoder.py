"""Trains a moving camera's encoder and projection to tell heads apart, as a hostile server could."""

from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
import typer
from trials import paste_sprites, read_frames, resize_heads

from dpsplit.detector.model import PACKAGED_DIRECTORY, build_model, load_model
from dpsplit.tools.pretraining.moving.cell_encoder import CellEncoder


def train_hostile_encoder(video_path: Path, heads_path: Path, output_path: Path, step_count: int = 1200) -> None:
    """Use other heads and another video than the measurement does."""
    sprites, generator = resize_heads(np.load(heads_path), 13, has_own_outline=False), np.random.default_rng(0)
    frames, encoder = list(read_frames(video_path, 256, 192, 10)), CellEncoder(widths=(48, 32), channel_count=4)
    projection = torch.nn.Parameter(F.pad(0.2 * torch.randn(5, 4, 4, 4), (4,) * 4))
    optimizer = torch.optim.Adam([projection, *encoder.parameters()], 0.01)
    impulses = torch.eye(64).reshape(64, 4, 4, 4).permute(0, 3, 1, 2)
    impulses = torch.cat([F.pad(impulses, (4 + x, 8 - x, 4 + y, 8 - y)) for y, x in np.ndindex(4, 4)])
    for _ in range(step_count):
        index, top, left, y, x = generator.integers((len(frames), 176, 240, 4, 4))
        patches = frames[index][None, top : top + 16, left : left + 16].repeat(len(sprites), 0)
        patches[:, y : y + 13, x : x + 13] = paste_sprites(sprites, patches[:, y : y + 13, x : x + 13])
        pixels = torch.tensor(patches.reshape(-1, 4, 4, 4, 12).swapaxes(2, 3).reshape(-1, 48)).float() - 128
        hidden = encoder.hidden_layers[0](encoder.pixel_layer(pixels @ encoder.whitening.T).relu()).relu()
        cells = F.normalize(encoder.output(hidden)).reshape(len(sprites), -1)
        matrices = F.conv2d(impulses, projection, stride=4, padding=4).reshape(16, 64, -1)
        gram_matrices = matrices @ matrices.mT
        # A pair at the certified distance is 17 deviations apart after 10 s.
        products = cells @ gram_matrices.mean(0) @ cells.T * 17**2 / (64 * torch.linalg.eigvalsh(gram_matrices).max())
        squared_distances = products.diag() + products.diag()[:, None] - 2 * products
        optimizer.zero_grad()
        (-squared_distances / 8 - 100 * torch.eye(len(cells))).logsumexp(1).mean().backward()
        optimizer.step()
    weights = {f"moving.encoder.{key}": x.numpy() * ("context" not in key) for key, x in encoder.state_dict().items()}
    weights = {name: value * (100 if ".output." in name else 1) for name, value in weights.items()}
    model = load_model(PACKAGED_DIRECTORY / "moving/default.safetensors")
    weights["moving.projection.weight"] = projection.detach().numpy()
    output_path.write_bytes(build_model({**model.weights, **weights}, model.spec, model.metadata).content)


if __name__ == "__main__":
    typer.run(train_hostile_encoder)
