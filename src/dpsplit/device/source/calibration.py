"""A camera's optional calibration: the rectangles that no layer may read, for frames of one size."""

import dataclasses
import functools
import logging
import os
from pathlib import Path
from typing import Any, Literal, Self

import pydantic
import tomli_w
from pydantic import Field

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import write_file_atomically
from dpsplit.configuration.deployment import get_configuration_file, get_deployment_directory
from dpsplit.configuration.settings import Settings, describe_validation_error, load_settings
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.view import CameraView, Rectangle

_FILE_COMMENT = "# One camera's calibration, in source pixels. It stays on the device. See docs/cameras.md.\n"

_logger = logging.getLogger(__name__)


class Mask(Settings):
    """A rectangle of source pixels on which no release may depend."""

    x: int = Field(ge=0)
    y: int = Field(ge=0)
    width: int = Field(ge=1)
    height: int = Field(ge=1)


class Calibration(Settings):
    """Its masks are valid only for frames of the stated size."""

    format_version: Literal[1, 2, 3, 4] = 4
    source_width: int = Field(ge=1)
    source_height: int = Field(ge=1)
    pixel_aspect_ratio: float = Field(1, gt=0)
    orientation: int | None = Field(None, ge=0, le=7)  # as in `VideoSource`; formats 1 to 3 do not state it
    masks: tuple[Mask, ...] = ()
    # Formats 1 and 2 have these keys. They have no effect.
    face_size_pixels: int | None = Field(None, repr=False)
    face_sizes_by_row: tuple[dict[str, Any], ...] | None = Field(None, repr=False)
    is_fixed: bool | None = Field(None, repr=False)
    region_excess: float | None = Field(None, repr=False)
    reference_png: str | None = Field(None, repr=False)

    @pydantic.model_validator(mode="after")
    def check_content(self) -> Self:
        for mask in self.masks:
            if mask.x + mask.width > self.source_width or mask.y + mask.height > self.source_height:
                raise ValueError(f"the mask {mask} leaves the frame of {self.source_width} x {self.source_height}")
        if self.face_size_pixels or self.face_sizes_by_row:
            _logger.warning(
                "the calibration's face sizes are not used: each release's epsilon covers the whole frame, and no "
                "longer a region of that size. Its masks still apply. `dpsplit calibrate` writes a file without them"
            )
        return self

    @functools.cached_property
    def letterbox(self) -> Letterbox:
        return Letterbox(self.source_width, self.source_height, self.pixel_aspect_ratio)

    def build_view(self, *, fps: float, warp_secret: bytes | None) -> CameraView:
        return CameraView(fps=fps, warp_secret=warp_secret, letterbox=self.letterbox, masks=self.map_masks_to_input())

    def map_masks_to_input(self) -> tuple[Rectangle, ...]:
        """Round each mask outwards to whole box coordinates. Resizing moves no source pixel out of its area."""
        (left, top), (width, height) = self.letterbox.offset, self.letterbox.content_size
        return tuple(
            (
                left + mask.x * width // self.source_width,
                top + mask.y * height // self.source_height,
                left + ((mask.x + mask.width) * width - 1) // self.source_width + 1,
                top + ((mask.y + mask.height) * height - 1) // self.source_height + 1,
            )
            for mask in self.masks
        )

    def check_geometry(self, letterbox: Letterbox) -> None:
        """Refuse frames of another size: the masks and the boxes' coordinates would not apply to them."""
        if letterbox != self.letterbox:
            raise InvalidInputError(
                f"the source has {_describe_geometry(letterbox)}, but the camera was calibrated or started with "
                f"{_describe_geometry(self.letterbox)}; calibrate or start it again"
            )


def build_calibration(
    letterbox: Letterbox, masks: tuple[Mask, ...] = (), orientation: int | None = None
) -> Calibration:
    try:
        return Calibration.model_validate(dataclasses.asdict(letterbox) | {"masks": masks, "orientation": orientation})
    except pydantic.ValidationError as error:
        raise InvalidInputError(describe_validation_error(error)) from error


def parse_mask(text: str) -> Mask:
    try:
        return Mask.model_validate(dict(zip(Mask.model_fields, text.split(","), strict=True)))
    except ValueError:
        raise InvalidInputError(f"a mask is X,Y,WIDTH,HEIGHT in whole source pixels, got {text!r}") from None


def find_calibration(configuration_path: Path | None) -> Path | None:
    """Return the file beside a deployment's configuration, whose masks apply unless the caller names another.

    If the configuration is a symbolic link, the file may be beside the link or beside its target.
    """
    if configuration_path is None:
        return None
    directories = get_configuration_file(configuration_path).parent, get_deployment_directory(configuration_path)
    paths = [path for directory in set(directories) if os.path.lexists(path := directory / "calibration.toml")]
    if len(paths) > 1 and load_calibration(paths[0]) != load_calibration(paths[1]):
        raise InvalidInputError(f"{min(paths)} and {max(paths)} differ; delete one, or name one with --calibration")
    return min(paths, default=None)


def load_calibration(path: str | os.PathLike[str]) -> Calibration:
    return load_settings(Path(path), Calibration)


def save_calibration(path: Path, calibration: Calibration) -> None:
    write_file_atomically(path, (_FILE_COMMENT + tomli_w.dumps(calibration.model_dump(exclude_none=True))).encode())


def _describe_geometry(letterbox: Letterbox) -> str:
    aspect = "" if letterbox.pixel_aspect_ratio == 1 else f" of aspect ratio {letterbox.pixel_aspect_ratio:g}"
    return f"{letterbox.source_width} x {letterbox.source_height} pixels{aspect}"
