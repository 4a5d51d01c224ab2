import asyncio

from dpsplit.tools.simulation import rendezvous as rendezvous_module
from dpsplit.tools.simulation.placement import Placement
from dpsplit.tools.simulation.rendezvous import SUMMARY_TOPIC, HostGroup, LocalRendezvous


def test_hosts_take_turns_with_bounded_concurrency():
    addresses = tuple(f"host{index}" for index in range(10))
    running_indexes = set()
    running_counts = []

    async def run_host(rendezvous, index):
        hosts = HostGroup(rendezvous, Placement(addresses, host_index=index))
        await hosts.wait_for_turn("enrolled", concurrency=3)
        running_indexes.add(index)
        await asyncio.sleep(0.01)
        running_counts.append(len(running_indexes))
        running_indexes.remove(index)
        await hosts.publish_value("enrolled")

    async def run_hosts():
        rendezvous = LocalRendezvous()
        await asyncio.gather(*(run_host(rendezvous, index) for index in reversed(range(10))))

    asyncio.run(run_hosts())
    assert len(running_counts) == 10
    assert max(running_counts) == 3


async def test_silence_of_a_running_host_is_reported_once(monkeypatch):
    monkeypatch.setattr(rendezvous_module, "_HEARTBEAT_INTERVAL_S", 0)
    monkeypatch.setattr(rendezvous_module, "_SILENCE_REPORT_DELAY_S", -1)
    problems = []
    rendezvous = LocalRendezvous(lambda host_index, text: problems.append((host_index, text.split(" for ")[0])))
    for index, topic in enumerate(("heartbeat", "heartbeat", SUMMARY_TOPIC)):
        await HostGroup(rendezvous, Placement(("a", "b", "c"), host_index=index)).publish_value(topic)
    task = asyncio.create_task(rendezvous.report_silent_hosts())
    for _ in range(10):
        await asyncio.sleep(0)
    task.cancel()
    assert problems == [(1, "no heartbeat")]
