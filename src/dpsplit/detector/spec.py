"""What a model's callers must know about it. It is stored in the model file, and validated on load."""

from collections import Counter
from collections.abc import Mapping
from typing import Literal, TypeAlias

import msgspec

from dpsplit.detector.head_settings import HeadSettings
from dpsplit.privacy.cell_grid import MAX_LOG_ASPECT
from dpsplit.privacy.layout import ReleaseLayout, get_layout

NetworkName: TypeAlias = Literal["large", "small"]
NetworkChoice: TypeAlias = Literal["auto", "small", "large"]

# Each network's prefix of its weights, layers, graph files and basis. The first one that a model has is its default.
NETWORK_PREFIXES: Mapping[NetworkName, str] = {"large": "", "small": "small."}
MAX_CLASS_COUNT = 128
MAX_CLASS_NAME_LENGTH = 64
DEFAULT_PRIORITY_CLASS = "cyclist"
DEFAULT_LOG_ASPECTS = (-0.7, -0.5, 0.2)  # of pedestrians, cyclists and vehicles


class ModelSpec(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The noise controller spends most while `priority_class` may be in view. None makes that any class."""

    class_names: tuple[str, ...]
    priority_class: str | None
    log_aspects: tuple[float, ...]  # each class's typical ln(width / height), around which the release's grid lies
    trainable_layers: tuple[str, ...] = ()  # the convolutions that rounds train, in the order of the trainable vector
    head: HeadSettings = HeadSettings()

    def __post_init__(self) -> None:
        if not 0 < len(self.class_names) <= MAX_CLASS_COUNT:
            raise ValueError(f"class_names must have 1 to {MAX_CLASS_COUNT} entries, got {len(self.class_names)}")
        if self.priority_class not in (None, *self.class_names):
            raise ValueError("priority_class must be one of class_names")
        is_in_range = all(abs(value) <= MAX_LOG_ASPECT for value in self.log_aspects)
        if len(self.log_aspects) != len(self.class_names) or not is_in_range:
            raise ValueError(f"log_aspects must have one value of at most {MAX_LOG_ASPECT} in magnitude for each class")

    @property
    def layout(self) -> ReleaseLayout:
        return get_layout(self.log_aspects)

    @property
    def priority_class_index(self) -> int | None:
        return None if self.priority_class is None else self.class_names.index(self.priority_class)


def get_network_name(name: str) -> NetworkName:
    """Return the network that has the weight or the layer `name`."""
    return "small" if name.startswith(NETWORK_PREFIXES["small"]) else "large"


def check_class_names(class_names: tuple[str, ...]) -> None:
    for name in class_names:
        if not (0 < len(name) <= MAX_CLASS_NAME_LENGTH and name.isprintable()):
            raise ValueError(
                f"a class name must have 1 to {MAX_CLASS_NAME_LENGTH} printable characters, got {name[:80]!r}"
            )


def list_duplicate_classes(class_names: tuple[str, ...]) -> list[str]:
    """Return the names that occur more than once, in any letter case. Models of release 0.3 may have some."""
    return [name for name, count in Counter(map(str.casefold, class_names)).items() if count > 1]


def find_default_priority_class(class_names: tuple[str, ...]) -> str | None:
    return next((name for name in class_names if name.casefold() == DEFAULT_PRIORITY_CLASS), None)
