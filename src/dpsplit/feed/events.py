"""The feed service's events."""

from dataclasses import dataclass

from dpsplit.common.events import Event
from dpsplit.protocol.count_messages import CountReport


@dataclass(frozen=True, slots=True)
class CrossingsStored(Event):
    """The report's crossings are durably counted, and not yet published."""

    report: CountReport
