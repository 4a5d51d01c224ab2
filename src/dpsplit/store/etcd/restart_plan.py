"""Chooses the member whose disk restarts a cluster without a quorum. No I/O.

Two disks know every acknowledged write to be committed, and at most one disk is old or empty. So the disk with the
highest position holds every acknowledged write.
"""

from collections.abc import Mapping
from typing import NamedTuple

from dpsplit.common.errors import InvalidInputError
from dpsplit.store.etcd.messages import DiskReport


class RestartPlan(NamedTuple):
    source_name: str  # whose disk is the most recent
    voter_name: str  # who starts the cluster, if necessary from a copy of that disk


def plan_restart(reports: Mapping[str, DiskReport]) -> RestartPlan:
    """If the source has no position, the store is new. All three members are stopped.

    A cluster of one member takes that member's minor version, after which no older one can join. So the first voter
    has the oldest. Data of a mixed cluster has the format of its oldest member.
    """
    positions = {name: report.position for name, report in reports.items() if report.position}
    lost_names = [name for name, report in reports.items() if not report.position and report.phase in ("voter", None)]
    new_names = [name for name, report in reports.items() if report.phase == "new"]
    if len(lost_names) > 1 or not (positions or len(new_names) > 1):
        raise InvalidInputError(
            f"the store is missing: the etcd members {', '.join(sorted(reports.keys() - positions.keys()))} lack their "
            "data, so acknowledged writes may be lost; mount their disks, or run `dpsplit restore`"
        )
    oldest_first = sorted(reports, key=lambda name: reports[name].etcd_version[:2])
    if not positions:
        name = next(name for name in oldest_first if name in new_names)
        return RestartPlan(name, name)
    source_name = max((name for name in oldest_first if name in positions), key=positions.__getitem__)
    versions = {name: report.etcd_version[:2] for name, report in reports.items() if report.etcd_version}
    older_names = (name for name in oldest_first if name in versions and versions[name] < versions.get(source_name, ()))
    return RestartPlan(source_name, next(older_names, source_name))
