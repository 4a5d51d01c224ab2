"""The file of `dpsplit serve cameras`. Its sources may hold passwords, so no error quotes one."""

from pathlib import Path
from typing import Annotated, Any, Literal

import pydantic

from dpsplit.configuration.settings import RelativePath, Settings

MAX_CAMERA_COUNT = 64


class _HiddenText(str):
    def __repr__(self) -> str:
        return "'...'"


def _hide_urls(value: Any) -> Any:
    """A mistyped key or type would otherwise show its value, which may be a URL."""
    if isinstance(value, dict):
        return {key: _hide_urls(item) for key, item in value.items()}
    if isinstance(value, list):
        return [_hide_urls(item) for item in value]
    if isinstance(value, str) and (":/" in value or "@" in value):
        return _HiddenText(value)
    return value


def _list_spellings(key: str) -> pydantic.AliasChoices:
    return pydantic.AliasChoices(key, key.replace("_", "-"))


class CameraSettings(Settings):
    """One `[[cameras]]` table. Each key is an option of `serve device`, with underscores or hyphens."""

    model_config = pydantic.ConfigDict(alias_generator=pydantic.AliasGenerator(validation_alias=_list_spellings))

    name: Annotated[str, pydantic.Field(min_length=1)]
    source: Annotated[str, pydantic.Field(min_length=1)]
    config: RelativePath | None = None
    calibration: RelativePath | None = None
    edge: str | None = None
    output: RelativePath | None = None
    feed_output: RelativePath | None = None
    label_directory: RelativePath | None = None
    network: Literal["auto", "small", "large"] = "auto"
    fps: Annotated[float, pydantic.Field(ge=0.1, le=60, strict=True)] | None = None
    min_score: Annotated[float, pydantic.Field(ge=0, le=1, strict=True)] = 0.25

    @pydantic.field_validator("source")
    @classmethod
    def _resolve_source(cls, source: str, info: pydantic.ValidationInfo) -> str:
        if "://" in source or not info.context:
            return source
        return str(info.context["directory"] / Path(source))


class CameraFile(Settings):
    cameras: Annotated[list[CameraSettings], pydantic.Field(min_length=1, max_length=MAX_CAMERA_COUNT)]

    @pydantic.model_validator(mode="before")
    @classmethod
    def _hide_passwords(cls, table: Any) -> Any:
        return _hide_urls(table)

    @pydantic.model_validator(mode="after")
    def _check_names(self) -> "CameraFile":
        names = [camera.name for camera in self.cameras]
        for index, name in enumerate(names):
            if name in names[:index]:
                raise ValueError(f"cameras.{index}.name = {name!r}: each camera needs its own enrolled name")
        return self
