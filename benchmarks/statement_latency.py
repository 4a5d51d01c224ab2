"""How long a fleet statement takes to reach every edge: `python -m benchmarks.statement_latency`.

Real servers run on this machine. `command` is the time from the start of `dpsplit offloading stop`. `relay` is the time
from the store's commit when the operator reaches no other server, so that accountants and edges must poll.
"""

import argparse
import asyncio
import json
import os
import secrets
import tempfile
import time
from pathlib import Path

from dpsplit.administration.operator_client import open_operator_client
from dpsplit.configuration.deployment import load_configuration
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.runtime import Runtime

from tests.support.command import run_command, run_command_async, start_command, wait_for_text
from tests.support.edge_cluster import PartitionedNetwork


async def wait_for_number(monitor: Runtime, number: int) -> float:
    """Return the time at which the last edge was seen to apply the statement `number`."""
    for edge in monitor.configuration.edges:
        while (await monitor.client.call_method(edge, GET_HEALTH, Empty(), timeout_s=30)).statement_number < number:  # noqa: ASYNC110
            await asyncio.sleep(0.02)
    return time.monotonic()


async def measure_latencies(directory: Path, revoked_count: int, repeat_count: int) -> dict[str, list[float]]:
    configuration, network = load_configuration(directory), PartitionedNetwork()
    network.unreachable_roles = set(Role) - {Role.STORE}
    monitor, operator = (
        Runtime(configuration, Role.MONITOR, "monitor"),
        Runtime(configuration, Role.OPERATOR, "operator", network),
    )
    latencies_s: dict[str, list[float]] = {"command": [], "relay": []}
    async with open_operator_client(operator) as client:
        keys = [secrets.token_bytes(32) for _ in range(revoked_count)]
        await client.change_statement(client.build_action("revoke", ""), revoked_device_keys=keys)
        for _ in range(repeat_count):
            started_at_s = time.monotonic()
            command = asyncio.create_task(run_command_async(directory, "offloading", "stop"))
            latencies_s["command"].append(
                await wait_for_number(monitor, operator.fleet.statement.number + 1) - started_at_s
            )
            await command
            await client.set_offloading_stopped(False)
            started_at_s = time.monotonic()
            latencies_s["relay"].append(await wait_for_number(monitor, operator.fleet.statement.number) - started_at_s)
    await monitor.client.close()
    return {name: sorted(round(value, 2) for value in values) for name, values in latencies_s.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--edge-count", type=int, default=3)
    parser.add_argument("--store", choices=("sqlite", "etcd"), default="etcd")
    parser.add_argument("--revoked-counts", type=int, nargs="+", default=[1, 40_000])
    parser.add_argument("--repeat-count", type=int, default=10)
    options = parser.parse_args()
    for revoked_count in options.revoked_counts:
        with tempfile.TemporaryDirectory() as name:
            directory = Path(name)
            run_command("init", directory, "--edges", options.edge_count, "--store", options.store, "--detection-only")
            with start_command("up", directory, log_path=directory / "up.log"):
                wait_for_text(directory / "up.log", "are ready")
                latencies_s = asyncio.run(measure_latencies(directory, revoked_count, options.repeat_count))
        print(json.dumps({"revoked_count": revoked_count, "load_average": round(os.getloadavg()[0])} | latencies_s))


if __name__ == "__main__":
    main()
