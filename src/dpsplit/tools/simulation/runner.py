"""Runs a scenario, from empty directories to the report."""

import asyncio
import contextlib
import shutil
from collections.abc import AsyncIterator
from typing import Any

import aiohttp

from dpsplit.common.errors import DpsplitError
from dpsplit.launcher.roles import run_until_terminated
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.checker.host import SUMMARY_FILE_PATTERN, write_host_summary
from dpsplit.tools.simulation.checker.summary import Summary, encode_summary
from dpsplit.tools.simulation.deployment import lock_directories, prepare_deployment
from dpsplit.tools.simulation.fleet import Fleet
from dpsplit.tools.simulation.host import Host
from dpsplit.tools.simulation.layout import Layout
from dpsplit.tools.simulation.monitor import Display
from dpsplit.tools.simulation.placement import Placement
from dpsplit.tools.simulation.rendezvous import (
    SUMMARY_TOPIC,
    HostGroup,
    LocalRendezvous,
    RemoteRendezvous,
    derive_cipher,
    serve_rendezvous,
)
from dpsplit.tools.simulation.report import write_report
from dpsplit.tools.simulation.scenario import Scenario

_SUMMARY_TIMEOUT_S = 3600


def run_simulation(
    scenario: Scenario, layout: Layout, display: Display, placement: Placement, secret: str = ""
) -> dict[str, Any] | None:
    """Return the report, or None on any host but the first. The simulated disks are kept only after a failure."""
    with lock_directories(layout):
        if not run_until_terminated(_run_host(scenario, layout, display, placement, secret)):
            raise DpsplitError(f"the simulation was interrupted; its logs are in {layout.log_directory}")
        layout.table_path.unlink()
        if placement.host_index:
            return None
        display.print_message("checking the history")
        report = write_report(layout.output_directory)
        if not has_failed(report):
            shutil.rmtree(layout.deployment_directory)
        return report


def has_failed(report: dict[str, Any]) -> bool:
    """A process that ends without an injected fault fails the run, and so does a host that nobody could check."""
    return bool(report["violations"] or report["crashes"] or report["lost_hosts"])


async def _run_host(scenario: Scenario, layout: Layout, display: Display, placement: Placement, secret: str) -> bool:
    async with _join_hosts(scenario, placement, secret, display) as hosts:
        configuration = await prepare_deployment(scenario, layout, placement, hosts)
        await Host(scenario, configuration, layout, placement, hosts, display).run_scenario()
        summary = b""  # The first host's own history is checked with the report.
        if hosts.host_index:
            display.print_message("checking this host's history")
            summary = (await asyncio.to_thread(write_host_summary, layout.history_directory)).read_bytes()
        await hosts.publish_value(SUMMARY_TOPIC, summary)
        if hosts.host_index == 0:
            summaries = await hosts.wait_for_all_values(SUMMARY_TOPIC, _SUMMARY_TIMEOUT_S)
            for index in range(1, len(placement.addresses)):
                summary = summaries.get(index) or _summarize_lost_host(scenario, placement, index)
                (layout.history_directory / SUMMARY_FILE_PATTERN.replace("*", str(index))).write_bytes(summary)
    return True


def _summarize_lost_host(scenario: Scenario, placement: Placement, host_index: int) -> bytes:
    """Return a summary that only names the host's devices, whose histories no check has read."""
    plans = enumerate(Fleet(scenario).processes)
    device_ids = [
        device.device_id
        for index, plan in plans
        if placement.get_host_index(Role.DEVICE, index) == host_index
        for device in plan.devices
    ]
    address = placement.addresses[host_index]
    return encode_summary(Summary(facts={"hosts": {address: True}, "lost_hosts": {address: device_ids}}))


@contextlib.asynccontextmanager
async def _join_hosts(
    scenario: Scenario, placement: Placement, secret: str, display: Display
) -> AsyncIterator[HostGroup]:
    """A failure within the block reaches the first host, which goes on waiting, since this host can rejoin."""

    def print_problem(host_index: int, text: str) -> None:
        display.print_message(f"host {host_index} ({placement.addresses[host_index]}): {text}")

    if placement.ports is None or len(placement.addresses) == 1:
        yield HostGroup(LocalRendezvous(), placement)
        return
    cipher, port = derive_cipher(secret, placement.describe_run(scenario)), placement.ports.start
    async with contextlib.AsyncExitStack() as stack:
        if placement.host_index == 0:
            server = serve_rendezvous(placement.listen_host or placement.addresses[0], port, cipher, print_problem)
            hosts = HostGroup(await stack.enter_async_context(server), placement)
        else:
            session = await stack.enter_async_context(aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)))
            hosts = HostGroup(RemoteRendezvous(session, placement.addresses[0], port, cipher), placement)
            await hosts.wait_for_value("run-id")  # reports a wrong secret or an unreachable first host
            stack.callback(asyncio.create_task(hosts.send_heartbeats()).cancel)
        try:
            yield hosts
        except asyncio.CancelledError:
            await hosts.report_problem("its simulation was interrupted")
            raise
        except Exception as error:
            await hosts.report_problem(
                f"its simulation has failed: {error if isinstance(error, DpsplitError) else repr(error)}"
            )
            raise
