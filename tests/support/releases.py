"""The code of earlier releases, from the repository's history."""

import os
import subprocess
from pathlib import Path

FIRST_RELEASE_COMMIT = "8cda94c"
SECOND_RELEASE_COMMIT = "8aa761b"
THIRD_RELEASE_COMMIT = "bbe796b"
FIXED_THIRD_RELEASE_COMMIT = "2e39289c"


def extract_release(commit, directory):
    """Write the release's source and tests to `directory`, and return the options with which `run_command` runs it."""
    archive = subprocess.check_output(["git", "archive", commit, "src", "tests"], cwd=Path(__file__).parents[2])
    subprocess.run(["tar", "--extract", "--directory", directory], input=archive, check=True)
    return {"env": os.environ | {"PYTHONPATH": str(directory / "src")}}
