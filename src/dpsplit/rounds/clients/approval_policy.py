"""Which models may feed the mechanism, under one machine's own configuration (condition P7)."""

import functools
import hashlib
from pathlib import Path

from dpsplit.common.errors import PermissionDeniedError
from dpsplit.configuration.deployment import Configuration
from dpsplit.detector.graphs import NETWORK_FILE_NAME, get_graph_path
from dpsplit.detector.model import FORMAT_VERSION, PACKAGED_DIRECTORY, list_packaged_digests, load_model
from dpsplit.detector.spec import NETWORK_PREFIXES, NetworkName
from dpsplit.protocol.approval import verify_approval
from dpsplit.protocol.signatures import Signed

MISSING_KEY_REASON = "the configuration has no approval.public_key; see `dpsplit models create-key`"
_ALL_NETWORKS = tuple(NETWORK_PREFIXES)


@functools.cache
def compute_graph_digest(graph_directory: Path | None, network_names: tuple[NetworkName, ...] = _ALL_NETWORKS) -> bytes:
    """Return the digest of the networks' graphs that run before the noise."""
    paths = (get_graph_path(graph_directory or PACKAGED_DIRECTORY, name, NETWORK_FILE_NAME) for name in network_names)
    digests = (hashlib.sha256(path.read_bytes()).digest() for path in paths if path.exists())
    return hashlib.sha256(b"".join(digests)).digest()


def is_installed_model(configuration: Configuration, digest: bytes) -> bool:
    """Return whether `digest` is that of a packaged model, or of `model.path` on this machine."""
    if digest in list_packaged_digests():
        return True
    if (path := configuration.model.path) is None or not path.exists():
        return False
    model = load_model(path)
    return (model.digest, model.format_version) == (digest, FORMAT_VERSION)


def check_approval(configuration: Configuration, digest: bytes, signed_approval: Signed | None) -> int:
    """Return the serial number under which a model may serve, or raise PermissionDeniedError.

    An installed model needs no approval, and has the serial number 0 without one.
    """
    if signed_approval is None:
        if not is_installed_model(configuration, digest):
            raise PermissionDeniedError(f"the model {digest.hex()[:12]} is neither installed here nor approved")
        return 0
    if configuration.approval is None:
        raise PermissionDeniedError(MISSING_KEY_REASON)
    approval = verify_approval(signed_approval, bytes.fromhex(configuration.approval.public_key))
    if approval.model_digest != digest:
        raise PermissionDeniedError(f"approval {approval.serial} is not for the model {digest.hex()[:12]}")
    # An approver without the small network's graph, as in release 0.3, signs only models without that network.
    directory = configuration.model.graph_directory
    if approval.graph_digest not in (compute_graph_digest(directory), compute_graph_digest(directory, ("large",))):
        raise PermissionDeniedError(f"approval {approval.serial} is for other graphs than those on this machine")
    return approval.serial
