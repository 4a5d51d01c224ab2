"""The etcd versions that the fault tests have run. journal/etcd-upgrades-and-space.md lists what later ones change."""

from dpsplit.common.errors import InvalidInputError

Version = tuple[int, ...]  # empty if unknown

MIN_VERSION = (3, 4, 14)  # earlier ones cannot force a new cluster from a log that once had a learner
MAX_MINOR_VERSION = (3, 5)


def format_version(version: Version) -> str:
    return ".".join(map(str, version))


def check_data_version(version: Version, subject: str) -> None:
    """Raise unless a supported etcd can take over data from etcd `version`, which `subject` describes."""
    if version[:2] > MAX_MINOR_VERSION:
        raise InvalidInputError(
            f"{subject} etcd {format_version(version)}, whose data etcd {format_version(MAX_MINOR_VERSION)} cannot "
            "read. Nothing was changed: take a backup with the earlier dpsplit, and restore it into a reset store"
        )
