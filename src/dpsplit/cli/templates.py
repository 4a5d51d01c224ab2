"""`dpsplit export-templates`."""

import importlib.resources
from pathlib import Path
from typing import Annotated

import typer

from dpsplit.cli.output import Result
from dpsplit.common.errors import InvalidInputError


def export_templates(
    directory: Annotated[Path, typer.Argument(file_okay=False, help="It is created if it does not exist.")],
) -> Result:
    """Write the systemd units, the example configuration and the alert rules. No edited file is replaced."""
    from dpsplit.common.files import open_file_atomically

    templates = (importlib.resources.files("dpsplit") / "deploy").iterdir()
    contents = {directory / template.name: template.read_bytes() for template in templates}
    paths = sorted(contents)
    for path in paths:
        if path.exists() and path.read_bytes() != contents[path]:
            raise InvalidInputError(f"{path} exists and differs from the template; nothing was written")
    directory.mkdir(parents=True, exist_ok=True)
    for path in paths:
        with open_file_atomically(path) as file:
            file.write(contents[path])
    return Result({"files": list(map(str, paths))}, "\n".join(map(str, paths)))
