import asyncio

from dpsplit.tools.simulation import rendezvous as rendezvous_module
from dpsplit.tools.simulation.placement import Placement
from dpsplit.tools.simulation.rendezvous import SUMMARY_TOPIC, HostGroup, LocalRendezvous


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
