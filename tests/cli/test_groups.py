"""`dpsplit groups` as a command, with the counts of two scripted edges."""

import time

import pytest

from dpsplit.counts.queries.group_comparison import build_boundaries, compare_cohorts
from dpsplit.protocol.identity import Role
from tests.support.control_room import DEFAULT_ROLES, ControlRoom, poll_until
from tests.support.feed import WALK, ScriptedWorker


@pytest.fixture
async def room(tmp_path):
    async with ControlRoom(tmp_path).run_servers((*DEFAULT_ROLES, Role.COORDINATOR)) as room:
        await room.enroll_devices("a", "b", "c")
        (tmp_path / "labels.csv").write_text("device_id,depot\na,south\nb,north\nc,north\n")
        await room.run_command("labels", "import", "labels.csv")
        yield room


@pytest.mark.slow
async def test_commands_set_list_compare_and_remove(room):
    async def run_groups(*arguments, **options):
        return await room.run_command("groups", *arguments, **options)

    await run_groups("set", "--label", "Depot = north", "--edge", "edge-1", "--pause")
    settings = (await run_groups("set", "--label", "depot=south", "--version", 1, "--json"))["settings"]
    assert [(item["kind"], item["camera_count"]) for item in settings] == [("edge", 2), ("pause", 2), ("version", 1)]
    assert (await run_groups("list", "a", "b", "--json"))["devices"] == [
        {"device_id": "a", "home_edge": None, "is_paused": False, "version": 1},
        {"device_id": "b", "home_edge": "edge-1", "is_paused": True, "version": None},
    ]
    assert "others: cameras: 2" in await run_groups("compare")
    status = await room.run_command("status", expected_status=1)  # no edge runs
    assert "2 paused, 2 with a home edge, 1 with a version" in status
    for arguments, message in (
        (["set", "--pause"], "give --label"),
        (["set", "--label", "depot=north", "--edge", "edge-7"], "the edges are edge-0, edge-1"),
        (["set", "--version", 1, "--percent", "nan"], "--percent"),
        (["set", "--label", "depot=north", "--version", 9], "no version 9"),
        (["remove", "--label", "depot=south", "--pause"], "has no --pause"),
    ):
        assert message in await run_groups(*arguments, expected_status=2)
    await run_groups("remove", "--label", "depot=north", "--edge", "--pause")
    assert "no group has a setting" in await run_groups("remove", "--label", "depot=south", "--version")


@pytest.mark.slow
async def test_comparison_sums_each_cohort_since_the_setting(room):
    async with (
        room.run_scripted_edge("edge-0", ScriptedWorker(["a"])) as first_worker,
        room.run_scripted_edge("edge-1", ScriptedWorker(["b", "c"])) as second_worker,
    ):
        set_at_s = time.time() - 120
        first_worker.add_frames(WALK)
        second_worker.add_frames(WALK)

        async def fetch_crossings():
            cohorts = await compare_cohorts(room.monitor, {"version": ["a"], "others": ["b", "c"]}, set_at_s)
            # An edge reports a crossing before its observed time. `rate_per_hour` is None until both have arrived.
            return [
                [item for item in cohort.counts if item.kind == "line" and item.rate_per_hour] for cohort in cohorts
            ]

        rows = await poll_until(
            fetch_crossings, lambda rows: [[item.count for item in items] for items in rows] == [[1], [2]]
        )
    assert all(item.earlier_rate_per_hour is None for items in rows for item in items)
    (cohort,) = await compare_cohorts(room.monitor, {"version": ["a"]}, time.time() + 120)
    assert all(item.rate_per_hour is None for item in cohort.counts)
    assert any(item.earlier_rate_per_hour for item in cohort.counts if item.kind == "line")


def test_periods_leave_out_the_minute_of_the_change():
    assert build_boundaries(6030, 6031) == [40, 100, 101, 102]
    assert build_boundaries(60_030, 72_000) == [801, 1000, 1001, 1200]
