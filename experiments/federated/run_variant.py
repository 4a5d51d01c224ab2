"""Runs benchmarks/federated_gain.py with a design that lost (journal/feed-learning.md, journal/norm-proof.md).

Usage: python experiments/federated/run_variant.py VARIANT [benchmark options]
"""

import dataclasses
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "benchmarks"))

import federated_gain
import numpy as np

from dpsplit.detector import gradients, preconditioner
from dpsplit.detector.moving.gradient_inputs import generate_moving_inputs
from dpsplit.privacy import update_mechanism
from dpsplit.rounds.coordinator import model_builder, optimizer


def add_momentum():
    previous = {}

    def propose_step(*arguments, state, **options):
        proposal = optimizer.propose_step(*arguments, state=state, **options)
        step = proposal.step / 2 + 0.7 * previous["step"] if state else proposal.step
        previous["step"] = step if state else 0
        return dataclasses.replace(proposal, step=step)

    model_builder.propose_step = propose_step


def perturb_context():
    def generate_inputs(sample, noise_deviation):
        generator = np.random.default_rng(sample.noise_seed + 1)
        for inputs in generate_moving_inputs(sample, noise_deviation):
            context = inputs["context"].reshape(-1, 8) + generator.normal(0, 8, 8) * [1, 0.4, 0.4, 1, 1, 1, 1, 1]
            yield inputs | {"context": context.clip(-127, 127).astype(np.int8).ravel()}

    gradients._INPUT_GENERATORS["moving"] = generate_inputs


def weaken_damping():
    optimizer.CURVATURE_WEIGHT, preconditioner.AXIS_DAMPING = 2, 0.05


def uncap_noise_share():
    update_mechanism.MAX_NORM_BOUND_RATIO = 150


VARIANTS = {
    "momentum": add_momentum,
    "perturbed_context": perturb_context,
    "weak_damping": weaken_damping,
    "full_noise_share": uncap_noise_share,
}

if __name__ == "__main__":
    VARIANTS[sys.argv.pop(1)]()
    federated_gain.main()
