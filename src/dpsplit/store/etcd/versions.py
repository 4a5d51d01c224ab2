"""The order in which etcd can be upgraded, from its upgrade guides. No I/O."""

from dpsplit.common.errors import InvalidInputError

Version = tuple[int, ...]  # empty if unknown

# By minor version: the oldest release that it can follow, or share a cluster with. Before 3.5.26, a member can store
# promoted members as learners and keep removed ones, with which 3.6 refuses to start.
_MIN_PREDECESSORS: dict[Version, Version] = {(3, 6): (3, 5, 26), (3, 7): (3, 6, 11)}


def format_version(version: Version) -> str:
    return ".".join(map(str, version))


def check_upgrade(installed: Version, earlier: Version, subject: str) -> None:
    """Raise unless etcd `installed` can take over data from `earlier`, which `subject` describes."""
    major, minor = installed[:2]
    required = _MIN_PREDECESSORS.get((major, minor), (major, minor - 1, 0))
    if earlier and earlier < required:
        raise InvalidInputError(
            f"etcd {format_version(installed)} is installed, but {subject} {format_version(earlier)}. Nothing was "
            f"changed: first run every member on etcd {format_version(required)} or a later patch release"
        )
