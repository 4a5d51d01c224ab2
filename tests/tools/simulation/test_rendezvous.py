import asyncio

from dpsplit.tools.simulation.placement import Placement
from dpsplit.tools.simulation.rendezvous import HostGroup, LocalRendezvous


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
