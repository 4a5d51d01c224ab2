"""Commits and approves models with a deployment's key, without measuring them."""

import numpy as np

from dpsplit.detector.model import load_packaged_model
from dpsplit.protocol.approval import Approval, sign_approval
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import ServingVersion
from dpsplit.rounds.clients.approval_policy import compute_graph_digest
from dpsplit.rounds.clients.registry_client import RegistryClient


def build_trained_model(seed=0, deviation=0.01):
    """Return the packaged model after a small change of what rounds change."""
    model = load_packaged_model()
    return model.replace_trainable_vector(
        np.random.default_rng(seed).normal(0, deviation, len(model.get_trainable_vector()))
    )


def sign_model(deployment, digest, serial):
    return sign_approval(Approval(serial, digest, compute_graph_digest(None)), deployment.approval_key)


async def serve_model(deployment, content=b"", *, source_version=0):
    """Commit and approve a model, with its version as the serial number. Return its statement."""
    registry = RegistryClient(deployment.build_runtime(Role.OPERATOR))
    statement = await registry.commit_model(content=content, source_version=source_version)
    approval = sign_model(deployment, statement.digest, statement.version)
    await registry.serve_version(ServingVersion(statement.version, approval))
    return statement
