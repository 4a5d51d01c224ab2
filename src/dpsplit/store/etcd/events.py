"""The steps of an etcd member's recovery."""

from dpsplit.common.events import Event


class MemberStopped(Event, frozen=True):
    """The member was stopped for a restart of the cluster."""


class DiskInspected(Event, frozen=True):
    """The member has recorded the next epoch, and read its disk's position."""


class VoterStarted(Event, frozen=True):
    """The member is the only voter of a new epoch."""


class MemberRemoved(Event, frozen=True):
    """This voter has removed another member."""


class LearnerAdded(Event, frozen=True):
    """This voter has added a learner."""


class MemberWiped(Event, frozen=True):
    """The admitted member has an empty etcd directory."""


class LearnerStarted(Event, frozen=True):
    """The admitted member's etcd is running."""


class LearnerPromoted(Event, frozen=True):
    """This voter has promoted a learner."""
