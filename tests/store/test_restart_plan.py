"""The choice of the disk from which a cluster restarts."""

import pytest
from msgspec.structs import replace

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.store.etcd.messages import DiskReport, EpochStart, Lineage, Position
from dpsplit.store.etcd.restart_plan import RestartPlan, find_damaged_name, plan_restart
from tests.support.open_bugs import OpenBugError, expect_open_bug

ORIGINAL = DiskReport("voter", Position(9, 900), lineage=Lineage(1, True, True, 0))
RESTORED = DiskReport("voter", Position(1, 50), lineage=Lineage(2, True, True, 70))
RESTORING = DiskReport("voter", Position(1, 3), lineage=Lineage(3, False, False, 0))
UNUSED = DiskReport("voter", Position(1, 3), lineage=Lineage(4, True, False, 0))
INITIALIZED, RESET, LOST = DiskReport("new", None), DiskReport("new", None, awaits_restore=True), DiskReport(None, None)


@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        ([ORIGINAL, RESTORED, RESTORED], RestartPlan("b", "b", ("a",))),
        ([RESTORING, RESTORING, RESTORED], RestartPlan("a", "a", ("c",))),
        ([RESET, RESTORING, RESET], RestartPlan("b", "b")),
        ([INITIALIZED, UNUSED, INITIALIZED], RestartPlan("b", "b")),
        ([replace(ORIGINAL, has_ample_space=False)] * 3, RestartPlan("a", "a")),
        ([replace(ORIGINAL, has_ample_space=False), ORIGINAL, ORIGINAL], RestartPlan("b", "b")),
        ([RESET, ORIGINAL, ORIGINAL], RestartPlan("b", "b")),
        ([replace(ORIGINAL, is_writable=False), ORIGINAL, ORIGINAL], RestartPlan("b", "b")),
        ([replace(ORIGINAL, is_writable=False, position=Position(9, 901)), ORIGINAL, LOST], RestartPlan("a", "b")),
    ],
)
def test_current_disk_restarts_the_cluster(reports, expected):
    assert plan_restart(dict(zip("abc", reports, strict=True))) == expected


@pytest.mark.parametrize(
    ("reports", "message"),
    [
        ([RESET, RESET, ORIGINAL], "the store is missing"),
        ([RESET, RESET, UNUSED], "the store is missing"),
        ([RESET, LOST, ORIGINAL], "the store is missing"),
        ([INITIALIZED, INITIALIZED, ORIGINAL], "the store is missing"),
        ([ORIGINAL, RESTORED, LOST], "different stores"),
        ([ORIGINAL, RESTORING, RESET], "different stores"),
        ([ORIGINAL, RESTORING, RESTORED], "different stores"),
        ([ORIGINAL, ORIGINAL, RESTORED], "c was restored at model version 70"),
    ],
)
def test_disk_that_may_lack_a_write_restarts_no_cluster(reports, message):
    with pytest.raises(InvalidInputError, match=message):
        plan_restart(dict(zip("abc", reports, strict=True)))


def build_report(position, *starts, restore_version=0):
    """Each of `starts` is an epoch, its identifier, and the position from which it started."""
    starts = tuple(EpochStart(epoch, identifier, Position(*parent)) for epoch, identifier, parent in starts)
    return DiskReport("voter", Position(*position), lineage=Lineage(1, True, True, restore_version, starts))


CURRENT, COPY = build_report((1, 500)), build_report((1, 100))
RESTARTED = build_report((3, 600), (2, 20, (1, 500)), (3, 30, (2, 550)))
FORK = build_report((2, 900), (2, 21, (1, 100)))
RECONCILED = build_report((2, 200), (2, 21, (1, 100)), restore_version=70)
RECONCILING = DiskReport(
    "voter", Position(2, 300), lineage=Lineage(1, False, False, 0, RECONCILED.lineage.epoch_starts)
)


@pytest.mark.parametrize(
    ("reports", "expected"),
    [
        ([COPY, CURRENT, RESTARTED], RestartPlan("c", "c")),
        ([COPY, COPY, RECONCILED], RestartPlan("c", "c")),
        ([RECONCILED, RECONCILING, RECONCILING], RestartPlan("b", "b")),
        ([RECONCILED, RECONCILING, LOST], RestartPlan("b", "b")),
        ([FORK, CURRENT, CURRENT], RestartPlan("b", "b", ("a",))),
        ([FORK, FORK, CURRENT], RestartPlan("a", "a", ("c",))),
        ([FORK, *[build_report((2, 510), (2, 20, (1, 500)))] * 2], RestartPlan("b", "b", ("a",))),
        ([RESTARTED, RECONCILED, RECONCILED], RestartPlan("b", "b", ("a",))),
        ([build_report((7, 900)), RECONCILED, COPY], RestartPlan("b", "b", ("a",))),
    ],
)
def test_disk_of_a_forked_history_is_set_aside(reports, expected):
    assert plan_restart(dict(zip("abc", reports, strict=True))) == expected


@pytest.mark.parametrize("reports", [[RESTARTED, RESTARTED, RECONCILED], [FORK, CURRENT, LOST]])
def test_forked_histories_without_a_current_majority_restart_no_cluster(reports):
    with pytest.raises(InvalidInputError, match="the store is missing"):
        plan_restart(dict(zip("abc", reports, strict=True)))


@pytest.mark.xfail(reason="bug 710: release 0.3 recorded no start of an epoch", raises=OpenBugError)
def test_disk_whose_history_forked_under_the_third_release_is_no_source():
    plan = plan_restart({"a": build_report((2, 900)), "b": CURRENT, "c": CURRENT})
    with expect_open_bug():
        assert plan.source_name != "a"


def test_epoch_needs_two_writable_disks():
    full = replace(ORIGINAL, is_writable=False)
    with pytest.raises(UnavailableError, match="b, c are not writable"):
        plan_restart({"a": ORIGINAL, "b": full, "c": full})


async def compare_disks(positions, damaged_revisions, compacted_revision=0):
    """A disk differs from the others from its revision in `damaged_revisions`."""
    reports = {name: replace(ORIGINAL, position=Position(*item)) for name, item in zip("abc", positions, strict=True)}

    async def compute_digest(name, revision):
        assert revision <= reports[name].position.revision
        if revision < compacted_revision and name != "c":
            return None
        return name.encode() if revision >= damaged_revisions.get(name, revision + 1) else b"intact"

    async def compute_distinct_checksum(name, revision):
        return name.encode()

    async def compute_empty_checksum(name, revision):
        return b""

    [damaged_name] = {
        await find_damaged_name(reports, plan_restart(reports), compute_checksum, compute_digest)
        for compute_checksum in (compute_digest, compute_distinct_checksum, compute_empty_checksum)
    }
    return plan_restart(reports, damaged_name=damaged_name)


@pytest.mark.parametrize(
    ("positions", "damaged_revisions", "expected"),
    [
        ([(9, 30), (9, 20), (9, 10)], {}, RestartPlan("a", "a")),
        ([(9, 30), (9, 20), (9, 10)], {"a": 5}, RestartPlan("b", "b", ("a",))),
        ([(9, 30), (9, 20), (9, 10)], {"b": 5}, RestartPlan("a", "a", ("b",))),
        ([(9, 30), (9, 20), (9, 10)], {"c": 5}, RestartPlan("a", "a")),
        ([(9, 10), (9, 10), (9, 10)], {"a": 10}, RestartPlan("b", "b", ("a",))),
        ([(9, 30), (8, 20), (8, 20)], {"b": 5}, RestartPlan("a", "a")),
    ],
)
async def test_outvoted_disk_is_set_aside(positions, damaged_revisions, expected):
    assert await compare_disks(positions, damaged_revisions) == expected


@pytest.mark.parametrize(
    ("third_position", "damaged_revision", "compacted_revision"), [((9, 10), 15, 0), ((8, 10), 5, 0), ((9, 10), 5, 12)]
)
async def test_difference_without_a_majority_is_an_error(third_position, damaged_revision, compacted_revision):
    with pytest.raises(InvalidInputError, match="a and b differ at revision 20"):
        await compare_disks([(9, 30), (9, 20), third_position], {"a": damaged_revision}, compacted_revision)


@pytest.mark.xfail(reason="bug 803: a disk that cannot be compared is taken as intact", raises=OpenBugError)
@pytest.mark.parametrize(("other_position", "compacted_revision"), [((8, 20), 0), ((9, 20), 25)])
async def test_damaged_disk_is_no_source_beside_disks_that_lag(other_position, compacted_revision):
    try:
        plan = await compare_disks([(9, 30), other_position, other_position], {"a": 5}, compacted_revision)
    except InvalidInputError:
        plan = None
    with expect_open_bug():
        assert plan is None or plan.source_name != "a"
