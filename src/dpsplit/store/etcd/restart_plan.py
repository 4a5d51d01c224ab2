"""Chooses the member whose disk restarts a cluster without a quorum. No I/O.

Two disks know every acknowledged write to be committed, and at most one disk is old or empty. So the disk with the
highest position holds every acknowledged write, among the disks of the current store. A disk from before a restore
belongs to another store, whatever its position. So does one whose history has forked from that of the other two, which
happens when members restart from a copy.
"""

import asyncio
import collections
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import NamedTuple

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.store.etcd.messages import DiskContent, DiskReport

# Takes a member's name and a revision. Returns None if the disk cannot show that revision.
HashDisk = Callable[[str, int], Awaitable[bytes | None]]


class RestartPlan(NamedTuple):
    source_name: str  # whose disk is the most recent
    voter_name: str  # who starts the cluster, if necessary from a copy of that disk
    foreign_names: tuple[str, ...] = ()  # whose data is damaged or of another store, and is set aside first


def plan_restart(reports: Mapping[str, DiskReport], blocked_name: str = "", damaged_name: str = "") -> RestartPlan:
    """If the source has no position, the store is new. All three members are stopped.

    A cluster of one member takes that member's minor version, after which no older one can join. So the first voter
    has the oldest. Data of a mixed cluster has the format of its oldest member. If possible, it is neither short of
    space nor `blocked_name`, which no learner could join.
    """
    foreign_names = _find_foreign_names(reports) + ((damaged_name,) if damaged_name else ())
    foreign_names += _find_forked_names({name: item for name, item in reports.items() if name not in foreign_names})
    positions = {
        name: report.position for name, report in reports.items() if report.position and name not in foreign_names
    }
    sources = [reports[name] for name in positions]
    lost_names = [name for name, report in reports.items() if name in foreign_names or _is_lost(report, sources)]
    new_names = [name for name, report in reports.items() if report.phase == "new"]
    if len(lost_names) > 1 or not (positions or len(new_names) > 1):
        raise InvalidInputError(
            f"the store is missing: the etcd members {', '.join(sorted(reports.keys() - positions.keys()))} lack its "
            "data, so acknowledged writes may be lost; mount their disks, or run `dpsplit restore`"
        )
    writable_names = [name for name, report in reports.items() if report.is_writable]
    if len(writable_names) < 2:  # the epoch must outlast the loss of one disk
        raise UnavailableError(f"the disks of {', '.join(sorted(reports.keys() - writable_names))} are not writable")
    voter_names = [name for name in writable_names if name != blocked_name]
    voter_names = [name for name in voter_names if reports[name].has_ample_space] or voter_names
    oldest_first = sorted(reports, key=lambda name: (name not in voter_names, reports[name].etcd_version[:2]))
    if not positions:
        name = next(name for name in oldest_first if name in new_names)
        return RestartPlan(name, name)
    source_name = max((name for name in oldest_first if name in positions), key=positions.__getitem__)
    if source_name not in voter_names:
        return RestartPlan(source_name, oldest_first[0], foreign_names)
    versions = {name: reports[name].etcd_version[:2] for name in voter_names if reports[name].etcd_version}
    older_names = (name for name in oldest_first if name in versions and versions[name] < versions.get(source_name, ()))
    return RestartPlan(source_name, next(older_names, source_name), foreign_names)


async def find_damaged_name(
    reports: Mapping[str, DiskReport], plan: RestartPlan, compute_checksum: HashDisk, compute_digest: HashDisk
) -> str:
    """Compare the source with the next most recent disk. If they differ, return the one that the third outvotes.

    Revisions are comparable only within an epoch. The second disk's revision covers every acknowledged write. Equal
    checksums show equal disks. Intact disks can have different ones, so only the slower digests show a difference.
    """
    source_position = reports[plan.source_name].position
    revisions = {
        name: report.position.revision
        for name, report in reports.items()
        if source_position and report.position and report.position.epoch == source_position.epoch
        if name not in plan.foreign_names
    }
    names = sorted(revisions, key=lambda name: (name != plan.source_name, -revisions[name]))
    if len(names) < 2:
        return ""
    checksums = await asyncio.gather(*(compute_checksum(name, revisions[names[1]]) for name in names[:2]))
    if checksums[0] and checksums[0] == checksums[1]:
        return ""
    digests = await asyncio.gather(*(compute_digest(name, revisions[names[1]]) for name in names[:2]))
    if None in digests or digests[0] == digests[1]:
        return ""
    if len(names) > 2:
        digests = await asyncio.gather(*(compute_digest(name, revisions[names[2]]) for name in names))
        if None not in digests and digests[:2].count(digests[2]) == 1:
            return names[0] if digests[1] == digests[2] else names[1]
    raise InvalidInputError(
        f"the disks of the etcd members {names[0]} and {names[1]} differ at revision {revisions[names[1]]}, and the "
        "third disk confirms neither. Nothing was changed: run `dpsplit store rejoin NAME` for the member whose disk "
        "is damaged, or run `dpsplit restore`"
    )


def _is_lost(report: DiskReport, sources: Collection[DiskReport]) -> bool:
    """Return whether the disk may have held an acknowledged write that every disk of `sources` lacks."""
    if report.position or report.phase == "learner":
        return False
    if report.phase != "new":
        return True
    # A new disk has lost nothing only during the first start of the store for which it was initialised or reset.
    return any(
        source.lineage.has_served or (report.awaits_restore and source.lineage.is_complete)
        if source.lineage
        else report.awaits_restore
        for source in sources
    )


def _find_forked_names(reports: Mapping[str, DiskReport]) -> tuple[str, ...]:
    """Return the members whose disks hold writes of another history. The latest `reconcile` decides, or two disks."""
    contents = {
        name: DiskContent(report.position, report.lineage)
        for name, report in reports.items()
        if report.position and report.lineage
    }
    if not contents:
        return ()
    # A reconcile deletes the restore version until it is complete.
    max_version = max(lineage.restore_version for _, lineage in contents.values())
    versions = {name: item.restore_version if item.is_complete else max_version for name, (_, item) in contents.items()}
    latest_name = max(contents, key=lambda name: (versions[name], contents[name].position))
    names = tuple(name for name, content in contents.items() if _has_forked(content, contents[latest_name]))
    if len(names) == 2 and any(versions[name] == max_version for name in names):
        return latest_name, *_find_forked_names({name: reports[name] for name in names})
    return names


def _has_forked(content: DiskContent, latest: DiskContent) -> bool:
    """Return whether the position of `content` is known not to lie in the history of `latest`."""
    identifiers = {start.epoch: start.identifier for start in content.lineage.epoch_starts}
    return content.position > latest.position or any(
        start.parent < content.position < (start.epoch, 0)
        or identifiers.get(start.epoch, start.identifier) != start.identifier
        for start in latest.lineage.epoch_starts
    )


def _find_foreign_names(reports: Mapping[str, DiskReport]) -> tuple[str, ...]:
    """Return the member whose disk is of an earlier store than the other two. Raise if the current one is unknown."""
    lineages = {name: report.lineage for name, report in reports.items() if report.lineage}
    disk_counts = collections.Counter(lineage.cluster_id for lineage in lineages.values())
    if len(disk_counts) < 2:
        return ()
    majority = [lineage for lineage in lineages.values() if disk_counts[lineage.cluster_id] > 1]
    name = next(name for name, lineage in lineages.items() if disk_counts[lineage.cluster_id] == 1)
    if any(not item.is_complete or item.restore_version >= lineages[name].restore_version for item in majority):
        return (name,)
    origins = ", ".join(
        f"{name} was restored at model version {lineage.restore_version}"
        if lineage.restore_version
        else f"{name} {'was never restored' if lineage.is_complete else 'awaits a restore'}"
        for name, lineage in lineages.items()
    )
    raise InvalidInputError(
        f"the etcd members hold different stores: {origins}. Nothing was changed: mount the current disks, run "
        "`dpsplit store rejoin NAME` for a member with an outdated one, or run `dpsplit restore`"
    )
