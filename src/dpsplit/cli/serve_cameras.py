"""`dpsplit serve cameras`."""

import contextlib
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from dpsplit.cli.operator import ConfigurationOption
from dpsplit.cli.output import print_note
from dpsplit.cli.source_options import check_outputs
from dpsplit.common.errors import InvalidInputError

if TYPE_CHECKING:
    from dpsplit.configuration.cameras import CameraSettings
    from dpsplit.launcher.camera_service import ServedCamera


def serve_cameras(
    path: Annotated[
        Path,
        typer.Argument(
            metavar="FILE.toml", help="One [[cameras]] table per camera: name, source, and options of `serve device`."
        ),
    ],
    configuration_path: ConfigurationOption = Path(),
    edge_name: Annotated[
        str | None, typer.Option("--edge", envvar="DPSPLIT_EDGE", help="The edge of the cameras that name none.")
    ] = None,
) -> None:
    """Run several enrolled cameras in shared processes. One camera's failure does not stop the others."""
    from dpsplit.launcher.roles import configure_logging, run_until_terminated

    configure_logging("cameras")  # the following imports compile the kernels, and log that
    from dpsplit.device.source.memory import protect_frames, share_one_heap
    from dpsplit.launcher.camera_service import run_cameras

    share_one_heap()
    cameras = load_cameras(path, configuration_path, edge_name)
    protect_frames()
    run_until_terminated(run_cameras(cameras))


def load_cameras(path: Path, configuration_path: Path, edge_name: str | None) -> list["ServedCamera"]:
    """Check all that needs no camera to answer, so that a mistake in the file is an error at the start."""
    from dpsplit.configuration.cameras import CameraFile
    from dpsplit.configuration.deployment import get_configuration_file
    from dpsplit.configuration.settings import load_settings

    tables = load_settings(path, CameraFile).cameras
    cameras = [
        _check_camera(f"{path}: cameras.{index}", table, table.config or configuration_path, table.edge or edge_name)
        for index, table in enumerate(tables)
    ]
    used_paths: list[Path | None] = [path]
    for camera in cameras:
        source_path = None if "://" in camera.settings.source else Path(camera.settings.source)
        used_paths += [source_path, camera.calibration_path, get_configuration_file(camera.configuration_path)]
    for index, table in enumerate(tables):
        for key, output_path in (("output", table.output), ("feed_output", table.feed_output)):
            with _name_key(f"{path}: cameras.{index}.{key}"):
                check_outputs([output_path], used_paths)
            used_paths.append(output_path)
    if any("@" in table.source for table in tables) and path.stat().st_mode & stat.S_IROTH:
        print_note(f"note: {path} holds a password, and every user of this machine can read it")
    return cameras


def _check_camera(
    location: str, table: "CameraSettings", configuration_path: Path, edge_name: str | None
) -> "ServedCamera":
    from dpsplit.configuration.deployment import load_configuration
    from dpsplit.device.source.calibration import find_calibration, load_calibration
    from dpsplit.device.source.source import parse_source
    from dpsplit.launcher.camera_service import ServedCamera
    from dpsplit.protocol.identity import Role

    with _name_key(f"{location}.config"):
        configuration = load_configuration(configuration_path)
    directory = configuration.credentials_directory / Role.DEVICE
    if table.name not in (each.name for each in directory.glob("*/")):
        raise InvalidInputError(f"{location}.name = {table.name!r}: {directory} holds no credentials of that name")
    with _name_key(f"{location}.source"):
        # A V4L2 camera that is unplugged has no device file, and must not keep the others from starting.
        is_live = table.source.startswith("/dev/") or parse_source(table.source).is_live
    if is_live and (table.fps or 0) > configuration.fleet.fps:
        raise InvalidInputError(f"{location}.fps = {table.fps:g}: it exceeds fleet.fps = {configuration.fleet.fps:g}")
    edge_names = [edge.name for edge in configuration.edges]
    if edge_name not in edge_names and (edge_name is not None or len(edge_names) > 1):
        value = "" if edge_name is None else f" = {edge_name!r}"
        raise InvalidInputError(f"{location}.edge{value}: expected one of {edge_names}")
    with _name_key(f"{location}.calibration"):
        calibration_path = table.calibration or find_calibration(configuration_path)
        if calibration_path:
            load_calibration(calibration_path)
    if table.label_directory and not table.label_directory.is_dir():
        raise InvalidInputError(f"{location}.label_directory: {table.label_directory} is not a directory")
    return ServedCamera(table, configuration_path, calibration_path, edge_name)


@contextlib.contextmanager
def _name_key(location: str) -> Iterator[None]:
    try:
        yield
    except InvalidInputError as error:
        raise InvalidInputError(f"{location}: {error}") from None
