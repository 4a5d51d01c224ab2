"""The feed service's events."""

from dataclasses import dataclass

from dpsplit.common.events import Event
from dpsplit.protocol.count_messages import StreamCounts


@dataclass(frozen=True, slots=True)
class CrossingsStored(Event):
    """The streams of one report are durably counted, and their crossings are not yet published."""

    streams: list[StreamCounts]
