"""`dpsplit status` names a broken link between servers that both answer it."""

import pytest

from dpsplit.counts.feed.server import run_feed_service
from dpsplit.monitoring.status import StatusPoller
from dpsplit.protocol.identity import Role
from tests.counts.feed.test_peers import CutNetwork, fetch_first_problem, run_first_service
from tests.support.control_room import poll_until, run_in_background


async def fetch_errors(room):
    status = await StatusPoller(room.monitor).poll_servers()
    return {server["name"]: server["error"] for server in status["servers"]}


@pytest.mark.parametrize(
    ("cut_names", "expected_text"),
    [
        (["edge-0"], "the counts of edge-0 cannot be read"),
        (["feed"], "edge-0 reports no camera"),
        (["edge-0", "feed"], "the counts of edge-0 cannot be read"),
    ],
)
async def test_a_service_that_is_cut_off_from_a_running_edge_has_an_error(room, monkeypatch, cut_names, expected_text):
    monkeypatch.setattr("dpsplit.counts.feed.server._MAX_LINK_OUTAGE_S", 2, raising=False)
    monkeypatch.setattr("dpsplit.monitoring.status._MIN_LINK_UPTIME_S", 0, raising=False)
    await room.kill_server()
    network = CutNetwork(*cut_names)
    async with (
        run_in_background(run_feed_service(room.build_runtime(Role.FEED, network=network))),
        room.run_scripted_edge(has_layout=False, network=network),
    ):
        errors = await poll_until(lambda: fetch_errors(room), lambda items: expected_text in str(items["feed"]), 30)
        assert "edge-1" not in errors["feed"]  # it is down, which is its own error
        if cut_names == ["edge-0"]:
            await poll_until(lambda: fetch_first_problem(room), lambda problem: expected_text in str(problem), 30)
        network.cut_names.clear()
        await poll_until(lambda: fetch_errors(room), lambda items: not items["feed"])


async def test_an_accountant_whose_udp_port_does_not_answer_has_an_error(room, monkeypatch):
    name = room.configuration.accountants[0].name
    await poll_until(lambda: fetch_errors(room), lambda items: not items[name])
    monkeypatch.setattr("dpsplit.protocol.datagram_calls.build_key_request", lambda: b"dropped")
    assert "UDP port" in str((await fetch_errors(room))[name])


async def test_a_service_is_unhealthy_while_only_its_own_link_to_the_store_is_cut(room, monkeypatch):
    monkeypatch.setattr("dpsplit.counts.feed.server._MAX_LINK_OUTAGE_S", 2)
    async with run_first_service(room, network := CutNetwork()):
        network.cut_names.add("store-0")
        await poll_until(lambda: fetch_first_problem(room), lambda problem: "cannot read the store" in str(problem), 30)
        network.cut_names.clear()
        await poll_until(lambda: fetch_first_problem(room), lambda problem: problem is None)
