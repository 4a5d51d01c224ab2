"""Reads the cameras' labels from a feed service, and selects and groups cameras by them."""

import asyncio
import collections
import difflib
import functools
import itertools
from collections.abc import Collection, Iterable, Mapping, Sequence

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.clients.feed_client import call_feed_service
from dpsplit.protocol import labels
from dpsplit.protocol.labels import READ_LABELS, Labels
from dpsplit.transport.runtime import Runtime

_LEADING_KEYS = ("site", "route", "vehicle", "district", "latitude", "longitude")

# The accepted values of each key. An empty value accepts the cameras that lack the key.
LabelSelector = dict[str, set[str]]


def parse_selector(conditions: Iterable[str]) -> LabelSelector:
    """Return the selector of `conditions`, each of the form KEY=VALUE."""
    selector = collections.defaultdict[str, set[str]](set)
    for condition in conditions:
        key, separator, value = condition.partition("=")
        if not separator:
            raise InvalidInputError(f"a label must be KEY=VALUE, such as district=north, got {condition[:80]!r}")
        key = labels.check_key(labels.normalize_key(key))
        selector[key].add(labels.normalize_value(key, value))
    return dict(selector)


class LabelTable:
    """The labels of the cameras that have any. It is immutable."""

    def __init__(self, labels_by_device: Mapping[str, Labels]) -> None:
        self.labels_by_device = labels_by_device

    @functools.cached_property
    def keys(self) -> list[str]:
        """The keys that any camera has: the documented ones, and then the others in alphabetical order."""
        keys = set(itertools.chain.from_iterable(self.labels_by_device.values()))
        return [*(key for key in _LEADING_KEYS if key in keys), *sorted(keys.difference(_LEADING_KEYS))]

    def get_values(self, device_id: str, keys: Sequence[str]) -> tuple[str, ...]:
        """Return the camera's value of each key, which is empty if it lacks that label."""
        device_labels = self.labels_by_device.get(device_id, {})
        return tuple([device_id if key == labels.DEVICE_KEY else device_labels.get(key, "") for key in keys])

    def check_keys(self, keys: Iterable[str]) -> None:
        for key in keys:
            if key != labels.DEVICE_KEY and key not in self.keys:
                known_keys = ", ".join(self.keys[:20]) or "none; `dpsplit labels import` sets them"
                raise InvalidInputError(f"no camera has the label {key!r}; the labels are: {known_keys}")

    def select_devices(self, selector: LabelSelector, device_ids: Collection[str]) -> list[str]:
        """Return those of `device_ids` that have an accepted value of every key.

        A key or a value that no camera has is an error, since a misspelling would silently lower a sum.
        """
        self.check_keys(selector)
        selected_ids = list(device_ids)
        for key, accepted_values in selector.items():
            if key == labels.DEVICE_KEY:
                raise InvalidInputError(f"{key} is no label; select a camera by its name instead")
            values = {device_id: item.get(key, "") for device_id, item in self.labels_by_device.items()}
            for value in sorted(accepted_values.difference(values.values(), [""])):
                matches = difflib.get_close_matches(value, list(itertools.islice(set(values.values()), 5000)), n=1)
                hint = f"; the closest value is {matches[0]!r}" if matches else ""
                raise InvalidInputError(f"no camera has the label {key} = {value!r}{hint}")
            selected_ids = [device_id for device_id in selected_ids if values.get(device_id, "") in accepted_values]
        return selected_ids


class LabelReader:
    """Keeps the last table, so that unchanged labels are neither sent nor decoded again."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._version = b""
        self._table = LabelTable({})

    async def fetch_table(self) -> LabelTable:
        table = self._table
        snapshot = await call_feed_service(self._runtime, READ_LABELS, self._version)
        if snapshot.contents is not None:
            table = await asyncio.to_thread(decode_table, snapshot.contents)
            self._table = table
            self._version = snapshot.version
        return table


def decode_table(contents: list[bytes]) -> LabelTable:
    labels_by_device: dict[str, Labels] = {}
    for content in contents:
        labels_by_device.update(labels.decompress_labels(content))
    return LabelTable(labels_by_device)
