"""Adds a round trip between the cameras and the edges of a running one-machine deployment, as docs/tutorial.md does.

    python -m benchmarks.delayed_link ~/fleet --round-trip-ms 90

It writes `delayed.toml` beside the deployment's configuration. A device with that `--config` reaches every edge through
a relay on loopback, until this program is interrupted. Start it again after a restart of `dpsplit up`, because the
kernel then gives the workers other ports.
"""

import argparse
import asyncio
import contextlib
import selectors
import sys
import tomllib
from pathlib import Path

import psutil
import tomli_w
from benchmarks.camera_latency import list_server_ports
from benchmarks.camera_rig.relays import RELAY_HOST, ServerRelay


def find_listener_pid(port):
    for connection in psutil.net_connections("tcp"):
        if connection.status == psutil.CONN_LISTEN and connection.laddr.port == port and connection.pid:
            return connection.pid
    sys.exit(f"no process of this user listens on the edge's port {port}; start `dpsplit up` first")


async def relay_edges(directory, round_trip_ms):
    configuration = tomllib.loads((directory / "dpsplit.toml").read_text())
    relay = ServerRelay()
    relay.round_trip_s = round_trip_ms / 1000
    for edge in configuration["edges"]:
        for port in list_server_ports(find_listener_pid(edge["port"]), "udp"):
            relay.relay_udp_port(port)
        await relay.relay_tcp_port(edge["port"])
        edge["host"] = RELAY_HOST
    output_path = directory / "delayed.toml"
    output_path.write_text(tomli_w.dumps(configuration))
    print(f"a device with --config {output_path} has a round trip of {round_trip_ms:g} ms", flush=True)
    while True:
        await asyncio.sleep(1)
        relay.sent_datagrams.clear()  # only camera_latency reads this list


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="the directory that `dpsplit up` runs")
    parser.add_argument("--round-trip-ms", type=float, default=90)
    arguments = parser.parse_args()
    # epoll would round each delay up to a millisecond.
    runner = asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selectors.SelectSelector()))
    with runner, contextlib.suppress(KeyboardInterrupt):
        runner.run(relay_edges(arguments.directory, arguments.round_trip_ms))


if __name__ == "__main__":
    main()
