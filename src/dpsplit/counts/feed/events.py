"""The feed service's events."""

from dpsplit.common.events import Event
from dpsplit.protocol.count_messages import CountReport


class CrossingsStored(Event, frozen=True):
    """The report's crossings are durably counted, and not yet published."""

    report: CountReport
