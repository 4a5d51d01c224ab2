"""The version of the installed package."""

import functools
import hashlib
import importlib.metadata
from pathlib import Path

_PACKAGE_DIRECTORY = Path(__file__).parents[1]
# The files that decide what a process does: code, the page, templates, graphs and the packaged weights.
_CONTENT_SUFFIXES = (".py", ".js", ".html", ".css", ".onnx", ".safetensors")
_DIGEST_LENGTH = 8


@functools.cache
def get_software_version() -> str:
    """Return a version such as 0.4.0+1a2b3c4d. Its local part tells apart the commits that share a number."""
    return f"{importlib.metadata.version('dpsplit')}+{compute_content_digest(_PACKAGE_DIRECTORY)}"


def compute_content_digest(directory: Path) -> str:
    digest = hashlib.sha256()
    for path in sorted(directory.rglob("*")):
        if path.suffix in _CONTENT_SUFFIXES:
            digest.update(path.read_bytes())
    return digest.hexdigest()[:_DIGEST_LENGTH]
