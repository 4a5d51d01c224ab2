"""The optimisation of one camera network, one step at a time."""

import contextlib
import itertools
from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor

from dpsplit.detector.geometry import OUTPUT_SHAPE
from dpsplit.detector.replies import CONTEXT_CHANNEL_COUNT
from dpsplit.pretraining.clip_pool import CLIP_FRAME_COUNT, ClipPool, generate_schedule
from dpsplit.pretraining.layers import flatten_positions
from dpsplit.pretraining.loss import compute_detection_loss
from dpsplit.pretraining.network import CameraNetwork, Memory, Sequences, build_reply_maps
from dpsplit.pretraining.optimizer import Optimizer
from dpsplit.pretraining.replicas import Replica

_WARMUP_FRACTION, _DECAY_FRACTION = 0.02, 0.7
_SCHEDULE_STEP_COUNT = 32
_MAX_GRADIENT_NORM = 2.0
_MISSING_REPLY_PROBABILITY = 0.15


@dataclass(frozen=True)
class Recipe:
    camera_count: int = 8
    sequence_length: int = 12
    group_size: int = 3
    learning_rate: float = 6e-3
    weight_decay: float = 0.1
    color_loss_weight: float = 0.3
    local_loss_weight: float = 0.3
    fused_loss_weight: float = 0.7
    noise_warmup_fraction: float = 0.0
    is_local_only: bool = False


class Trainer:
    """Truncated backpropagation through time: each camera's memory carries over from one step to the next."""

    def __init__(
        self, network: CameraNetwork, pool: ClipPool, recipe: Recipe, *, seed: int, replica: Replica | None = None
    ) -> None:
        self._replica = replica or Replica()
        self.device = pool.pixels.device
        self.network, self.pool, self.recipe = network.to(self.device), pool, recipe
        self.optimizer = Optimizer(network, weight_decay=recipe.weight_decay)
        has_bfloat16 = self.device.type == "cuda" or torch.cpu.get_capabilities().get("avx512_bf16", False)
        self.dtype = torch.bfloat16 if has_bfloat16 else torch.float32
        self.mean_loss = torch.zeros((), device=self.device)
        self._memory = Memory(*(part.to(self.dtype) for part in network.create_memory(recipe.camera_count)))
        self._next_memory = self._memory
        self._noise_scale = torch.ones((), device=self.device)
        generator = np.random.default_rng([seed, self._replica.index])
        self._schedule = generate_schedule(lambda: pool.clip_count, generator, camera_count=recipe.camera_count)
        self._pending_schedules: list[Tensor] = []
        self._step_schedule = torch.zeros(
            recipe.sequence_length, 3, recipe.camera_count, dtype=torch.int64, device=self.device
        )
        self._stream = torch.cuda.Stream() if self.device.type == "cuda" else None
        self._graph: torch.cuda.CUDAGraph | None = None

    def run_step(self, progress: float) -> None:
        """Take one step at `progress`, from 0 to 1. On a GPU this only enqueues it, on the trainer's own stream."""
        with torch.cuda.stream(self._stream) if self._stream else contextlib.nullcontext():
            if not self._pending_schedules:
                rows = list(itertools.islice(self._schedule, _SCHEDULE_STEP_COUNT * self.recipe.sequence_length))
                self._pending_schedules = list(
                    torch.from_numpy(np.stack(rows)).to(self.device).chunk(_SCHEDULE_STEP_COUNT)
                )
            self._step_schedule.copy_(self._pending_schedules.pop(0))
            if self._stream and not self._graph:
                self._graph = self._capture_graph()
            rate_factor = min(progress / _WARMUP_FRACTION + 0.01, (1 - progress) / _DECAY_FRACTION, 1)
            self.optimizer.learning_rate.fill_(self.recipe.learning_rate * rate_factor)
            self._noise_scale.fill_(min(1.0, 0.2 + 0.8 * progress / max(self.recipe.noise_warmup_fraction, 1e-9)))
            if self._graph:
                self._graph.replay()
            else:
                self._update_weights()

    def compute_loss(self, sequences: Sequences, targets: Tensor) -> Tensor:
        network, recipe = self.network, self.recipe
        group_ends = slice(recipe.group_size - 1, None, recipe.group_size)
        if recipe.is_local_only:
            return self._compute_offline_loss(sequences, targets, group_ends)
        projection_weight = network.projection.compute_normalized_weight()
        outputs = network(sequences, self._memory, projection_weight, group_size=recipe.group_size)
        self._next_memory = Memory(*(part.detach() for part in outputs.memory))
        edge_loss = compute_detection_loss(flatten_positions(outputs.edge.flatten(0, 1)), targets.flatten(0, 1))
        reply_maps = build_reply_maps(outputs.edge[group_ends].flatten(0, 1).detach())
        # A device that has a context may still miss the reply to its latest frame.
        reply_maps = reply_maps * (torch.rand_like(reply_maps[:, :1, :1, :1]) > _MISSING_REPLY_PROBABILITY)
        offline_frames = slice(0, None, 2 * recipe.group_size)
        return (
            edge_loss
            + recipe.fused_loss_weight * self._compute_device_loss(outputs.hidden, reply_maps, targets[group_ends])
            + recipe.local_loss_weight * self._compute_offline_loss(sequences, targets, offline_frames)
            + recipe.color_loss_weight * self._compute_color_loss(sequences, group_ends, outputs.contexts)
        )

    def _compute_device_loss(self, hidden: Tensor, reply_maps: Tensor, targets: Tensor) -> Tensor:
        predictions = self.network.compute_device_predictions(hidden, reply_maps)
        return compute_detection_loss(predictions, targets.flatten(0, 1))

    def _compute_offline_loss(self, sequences: Sequences, targets: Tensor, frames: slice) -> Tensor:
        """Return the loss of a device that has no edge, and so neither a context nor a reply."""
        frame_count = targets[frames].shape[:2].numel()
        context = self._memory.context.new_zeros(frame_count, OUTPUT_SHAPE[0], CONTEXT_CHANNEL_COUNT)
        _, hidden = self.network.encoder(*(part[frames].flatten(0, 2) for part in sequences[:2]), context)
        reply_maps = context.new_zeros(frame_count, 4 + self.network.fusion.slot_count, *OUTPUT_SHAPE)
        return self._compute_device_loss(hidden, reply_maps, targets[frames])

    def _compute_color_loss(self, sequences: Sequences, group_ends: slice, contexts: Tensor) -> Tensor:
        """Teach the context each row's median colour. The detection loss alone rarely finds this use of it."""
        encoder = self.network.encoder
        samples = sequences.pixels[group_ends, :, ::4, :3].float()
        if encoder.is_fixed:
            samples = samples - sequences.references[group_ends, :, ::4, :3]
        medians = samples.reshape(len(contexts), OUTPUT_SHAPE[0], -1, 3).median(2).values
        return (contexts @ encoder.context_colors - medians).abs().mean() / (0.6 * encoder.context_colors[0, 0])

    def _update_weights(self) -> None:
        frame_indexes, cost_divisors, frame_gaps = self._step_schedule.unbind(1)
        pixels = references = self._gather_cells(self.pool.pixels, frame_indexes)
        if self.network.encoder.is_fixed:
            references = self._gather_cells(self.pool.references, frame_indexes // CLIP_FRAME_COUNT)
        costs = self.network.max_cost / cost_divisors
        gaps_ms = frame_gaps * self.pool.frame_intervals_ms[frame_indexes // CLIP_FRAME_COUNT]
        noise = torch.randn(*costs.shape, len(self.network.projection.weight), *OUTPUT_SHAPE, device=self.device)
        sequences = Sequences(pixels, references, costs, gaps_ms, frame_gaps > 0, noise * self._noise_scale)
        self.network.zero_grad()
        with torch.autocast(self.device.type, torch.bfloat16, enabled=self.dtype == torch.bfloat16):
            loss = self.compute_loss(sequences, self.pool.targets[frame_indexes])
        loss.backward()
        for stored, latest in zip(self._memory, self._next_memory, strict=True):
            stored.copy_(latest)
        loss, parameters = loss.detach(), [value for value in self.network.parameters() if value.grad is not None]
        torch.nn.utils.clip_grad_norm_(parameters, _MAX_GRADIENT_NORM, foreach=True)
        self._replica.average_within_host([loss, *(value.grad for value in parameters if value.grad is not None)])
        self.optimizer.apply_gradients()
        self.mean_loss.lerp_(loss, 0.05 + 0.95 * (self.mean_loss == 0))

    def _gather_cells(self, storage: Tensor, indexes: Tensor) -> Tensor:
        """Copy eight bytes at a time, which is several times faster than indexing the bytes."""
        words = storage.view(torch.int64).index_select(0, indexes.flatten())
        return words.view(torch.int8).to(self.dtype).unflatten(0, indexes.shape)

    def _capture_graph(self) -> torch.cuda.CUDAGraph:
        torch.cuda.synchronize()
        for _ in range(2):
            self._update_weights()
        graph = torch.cuda.CUDAGraph()
        with torch.cuda.graph(graph, stream=self._stream):
            self._update_weights()
        return graph
