"""Options and checks of the commands that read a camera's footage."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.common.errors import InvalidInputError

if TYPE_CHECKING:
    from dpsplit.device.source.video import VideoSource

SourceArgument = Annotated[
    str,
    typer.Argument(
        metavar="SOURCE",
        envvar="DPSPLIT_SOURCE",
        help="A video file, an rtsp:// URL or a V4L2 device. Put a URL with a password in the environment variable.",
    ),
]


def _refuse_face_sizes(texts: list[str] | None) -> None:
    if texts:
        raise InvalidInputError(
            f"--face-size = {' '.join(texts)}: the noise no longer hides a region of that size; each release's epsilon "
            "covers the whole frame (docs/privacy.md). Remove the option. An enrolled camera then offloads once "
            "`dpsplit budget open` has opened its budget under the new guarantee"
        )


FaceSizesOption = Annotated[list[str] | None, typer.Option("--face-size", hidden=True, callback=_refuse_face_sizes)]
# It is accepted and has no effect, because the device finds out by itself whether it moves.
CameraTypeOption = Annotated[bool | None, typer.Option("--fixed/--moving", hidden=True)]


def parse_source_argument(text: str) -> "VideoSource":
    """First remove a URL from the process title, which every user of the machine can read."""
    if "://" in text:
        import setproctitle

        setproctitle.setproctitle(" ".join("URL" if "://" in argument else argument for argument in sys.argv))
    from dpsplit.device.source.video import parse_source

    return parse_source(text)


def check_outputs(output_paths: list[Path | None], input_paths: list[Path | None]) -> None:
    used_paths = [path for path in input_paths if path]
    for path in filter(None, output_paths):
        if path.is_dir() or not path.parent.is_dir():
            raise InvalidInputError(f"{path}: an output must be a file in an existing directory")
        if path.resolve() in [used_path.resolve() for used_path in used_paths]:
            raise InvalidInputError(f"{path}: this output would overwrite another file of the same command")
        used_paths.append(path)
