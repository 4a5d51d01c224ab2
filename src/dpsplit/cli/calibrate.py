"""`dpsplit calibrate`."""

import select
import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from dpsplit.cli.output import Result, print_note
from dpsplit.cli.source_options import (
    CameraTypeOption,
    FaceSizesOption,
    SourceArgument,
    check_outputs,
    parse_source_argument,
)
from dpsplit.common.errors import DpsplitError, InvalidInputError

_SIGNAL_POLL_INTERVAL_S = 0.2


def calibrate_camera(
    source_text: SourceArgument,
    output_path: Annotated[Path, typer.Option("--output", dir_okay=False)] = Path("calibration.toml"),
    masks: Annotated[
        list[str] | None,
        typer.Option("--mask", metavar="X,Y,WIDTH,HEIGHT", help="No layer reads this rectangle. Repeatable."),
    ] = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Save without a preview or a prompt.")] = False,
    face_size_texts: FaceSizesOption = None,
    is_fixed: CameraTypeOption = None,
    duration_s: Annotated[float | None, typer.Option("--duration", hidden=True)] = None,
) -> Result:
    """Record the parts of a camera's picture that the detector must not read. Other cameras need no calibration."""
    source = parse_source_argument(source_text)
    from dpsplit.detector.frames import encode_png
    from dpsplit.device.source.calibration import build_calibration, load_calibration, parse_mask, save_calibration
    from dpsplit.device.source.memory import protect_frames
    from dpsplit.device.source.preview import draw_preview
    from dpsplit.device.source.video import read_first_image

    preview_path = output_path.with_name(f"{output_path.stem}-preview.png")
    check_outputs([output_path, preview_path], [Path(source.address)])
    parsed_masks = tuple(map(parse_mask, masks or ()))
    protect_frames()
    image, letterbox, orientation = read_first_image(source)
    calibration = build_calibration(letterbox, parsed_masks, orientation)
    try:
        for mask in load_calibration(output_path).masks:
            if mask not in parsed_masks:
                print_note(f"this removes the mask {mask} from {output_path}; repeat it with --mask to keep it")
    except InvalidInputError as error:
        if output_path.is_file() and output_path.stat().st_size:
            print_note(f"this replaces {output_path} with any masks that it has, which cannot be listed: {error}")
    if not is_confirmed:
        _confirm_preview(preview_path, encode_png(draw_preview(image, calibration)))
    save_calibration(output_path, calibration)
    width, height = letterbox.source_width, letterbox.source_height
    details = {"source_width": width, "source_height": height, "mask_count": len(parsed_masks)}
    text = f"wrote {output_path}: frames of {width} x {height} pixels, masks: {len(parsed_masks)}"
    return Result({"calibration": str(output_path)} | details, text)


def _confirm_preview(path: Path, content: bytes) -> None:
    """The preview holds a raw frame, so `path` exists only until the prompt ends."""
    from dpsplit.common.files import write_file_atomically

    for signal_number in (signal.SIGHUP, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    try:
        write_file_atomically(path, content)
        question = f"Open {path}. Is everything that the detector must not read covered in red? [y/N]: "
        typer.echo(question, nl=False, err=True)
        # Python runs a handler between bytecodes, so a signal just before a blocking read would wait for the input.
        while not select.select([sys.stdin], [], [], _SIGNAL_POLL_INTERVAL_S)[0]:
            pass
        if sys.stdin.readline().strip().lower() not in ("y", "yes"):
            raise DpsplitError("the preview was not confirmed, so no calibration was written")
    finally:
        path.unlink(missing_ok=True)
