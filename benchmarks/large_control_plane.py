"""Times the accountants and the store with all accounts of a large fleet.

python benchmarks/large_control_plane.py [--device-count 400000] [--accountant-count 8] --json

It enrols the fleet, imports lines, opens a run for every device, kills and restarts every server, renews every grant,
and then times commands. No edge runs. The load processes speak the devices' protocol with `--window-size` calls in
progress each, so a pass shows the servers' highest rate. `control_plane.py` runs the devices' own timing instead. Every
grant is compared with the store at the end.
"""

import argparse
import asyncio
import concurrent.futures
import contextlib
import hashlib
import json
import multiprocessing
import secrets
import select
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from dpsplit.administration.operator_client import Enrollment
from dpsplit.common.errors import UnavailableError
from dpsplit.counts.queries.cameras import format_layout_file
from dpsplit.launcher.feed_setup import build_feed_service_table
from dpsplit.launcher.initialization import OPERATOR_NAME, initialize_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.protocol import budget_messages, datagram_calls
from dpsplit.protocol.account_messages import CameraSettings
from dpsplit.protocol.camera_layout import CameraLayout, Line
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.enrollment import build_default_plan

import uvloop
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from control_plane import Servers, call_operator

KEY_COUNT = 4093  # devices share keys, so that no process generates 400,000
GRANT_COST = 14_400_000
CALL_TIMEOUT_S = 3
SETTINGS = CameraSettings("balanced", 32_000, 4_800_000, 15.0, "0.4.0")


def derive_keys():
    return [ec.derive_private_key(2**200 + index, ec.SECP256R1()) for index in range(KEY_COUNT)]


def get_device_id(index):
    """Consecutive devices are far apart in the store."""
    return f"camera-{hashlib.sha256(b'%d' % index).hexdigest()[:12]}"


def build_call(index, is_opening):
    reservation = budget_messages.ReserveBudgetRequest(1, GRANT_COST * (2 - is_opening), 0)
    if not is_opening:
        return budget_messages.RESERVE_BUDGET, reservation
    nonce = hashlib.sha256(b"%d" % index).digest()
    return budget_messages.OPEN_INCARNATION, budget_messages.OpenIncarnationRequest(
        0, nonce, board_id=nonce, hardware_id=secrets.token_bytes(32), settings=SETTINGS, reservation=reservation
    )


def run_calls(endpoint, indexes, is_opening, window_size):
    """In a load process: return the total granted to each of `indexes`, and the number of failed attempts."""
    keys, waiting_indexes, calls, totals, failure_count = derive_keys(), list(indexes), {}, {}, 0
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.connect((endpoint.host, endpoint.port))
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**22)
        udp_socket.send(datagram_calls.build_key_request())
        signed_key = datagram_calls.open_reply(b"", udp_socket.recv(2048))
        key_created_at_s = time.monotonic() - signed_key.age_ms / 1000
        while waiting_indexes or calls:
            while calls and next(iter(calls.values()))[2] < time.monotonic():
                waiting_indexes.append(calls.pop(next(iter(calls)))[0])
                failure_count += 1
            can_send = bool(waiting_indexes) and len(calls) < window_size
            if select.select([udp_socket], [], [], 0 if can_send else 0.1)[0]:
                reply = udp_socket.recv(2048)
                if call := calls.pop(datagram_calls.read_reply_id(reply), None):
                    result = datagram_calls.open_reply(call[1], reply)
                    if isinstance(result, datagram_calls.Deferral) or result.error_code or result.is_expired:
                        waiting_indexes.append(call[0])
                        failure_count += 1
                        continue
                    response = decode_message(result.body, build_call(0, is_opening)[0].response_type)
                    grant = (response.reservation if is_opening else response).grant
                    totals[call[0]] = decode_message(grant.body, budget_messages.Grant).cumulative_total
            elif can_send:
                index, deadline_s = waiting_indexes.pop(), time.monotonic() + CALL_TIMEOUT_S
                method, request = build_call(index, is_opening)
                deadline_ms = int(1000 * (deadline_s - key_created_at_s))
                call = datagram_calls.Call(get_device_id(index), method.path, deadline_ms, encode_message(request))
                datagram, reply_key = datagram_calls.seal_request(keys[index % KEY_COUNT], signed_key.call_key, call)
                calls[datagram_calls.read_request_id(datagram)] = index, reply_key, deadline_s
                udp_socket.send(datagram)
    return totals, failure_count


def measure_cpu_s(servers):
    """By role, with etcd apart from the processes around it."""
    cpu_s = {"accountant": servers.measure_cpu_s("accountant"), "etcd": 0.0, "store": 0.0}
    for process in servers.list_processes("store"):
        cpu_s["etcd" if process.name() == "etcd" else "store"] += sum(process.cpu_times()[:2])
    return cpu_s


@contextlib.contextmanager
def measure_step(report, name, servers):
    start_cpu_s, started_at_s = measure_cpu_s(servers), time.monotonic()
    report[name] = {}
    yield report[name]
    report[name]["wall_s"] = round(time.monotonic() - started_at_s, 2)
    for role, cpu_s in measure_cpu_s(servers).items():
        report[name][f"{role}_cpu_s"] = round(cpu_s - start_cpu_s[role], 1)


async def call_accountants(configuration, operation):
    runtime = Runtime(configuration, Role.OPERATOR, OPERATOR_NAME)
    try:
        return await operation(runtime)
    finally:
        await runtime.client.close()


async def wait_for_accountants(runtime):
    for endpoint in runtime.configuration.accountants:
        while True:
            with contextlib.suppress(UnavailableError):
                health = await runtime.client.call_method(endpoint, GET_HEALTH, Empty())
                if not health.problem and health.statement_number:
                    break
            await asyncio.sleep(0.1)


def run_command(directory, *arguments):
    command = [sys.executable, "-m", "dpsplit", *arguments, "--json"]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
    assert result.returncode == 0 or arguments == ("status",), result.stderr  # no edge or coordinator runs
    return json.loads(result.stdout)


def measure_imports(directory, options, report, servers):
    """Each file adds a line, so it needs no `--overwrite`."""
    lines = ()
    for count in options.device_count, 1000, 1:
        lines += (Line(f"line-{len(lines)}", ((0.1, 0.5), (0.9, 0.5))),)
        layouts = dict.fromkeys(map(get_device_id, range(count)), CameraLayout(lines))
        (directory / "lines.json").write_text(format_layout_file(layouts))
        with measure_step(report, f"import_lines_{count}", servers):
            run_command(directory, "lines", "import", "lines.json")


def run_steps(directory, options, report):
    table = build_local_table(accountant_count=options.accountant_count, store_kind=options.store)
    count = options.partition_count
    table["feed_services"] = [build_feed_service_table(f"feed-{index}", f"{index}/{count}") for index in range(count)]
    configuration = initialize_deployment(directory, table)
    endpoints, plan = configuration.accountants, build_default_plan(configuration)
    public_keys = [
        key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo) for key in derive_keys()
    ]

    def start_servers(servers):
        for endpoint in (*configuration.store.members, *endpoints, *configuration.feed_services):
            servers.start_server(endpoint.role, endpoint.name)

    def enroll_devices(indexes):
        enrollments = {
            get_device_id(index): Enrollment(hashlib.sha256(public_keys[index % KEY_COUNT]).digest(), plan, 2**32)
            for index in indexes
        }
        uvloop.run(call_operator(configuration, lambda client: client.enroll_devices(enrollments)))

    with (
        contextlib.closing(Servers(directory, 1)) as servers,
        concurrent.futures.ProcessPoolExecutor(len(endpoints), multiprocessing.get_context("spawn")) as pool,
    ):
        start_servers(servers)
        enroll_devices([0])
        with measure_step(report, "enroll_all", servers):
            enroll_devices(range(options.device_count))
        measure_imports(directory, options, report, servers)
        for name in ("open", "renew"):
            if name == "renew":
                servers.kill_servers("")
                with measure_step(report, "restart", servers):
                    start_servers(servers)
                    uvloop.run(call_accountants(configuration, wait_for_accountants))
            with measure_step(report, name, servers) as step:
                futures = [
                    pool.submit(
                        run_calls,
                        endpoint,
                        range(index, options.device_count, len(endpoints)),
                        name == "open",
                        options.window_size,
                    )
                    for index, endpoint in enumerate(endpoints)
                ]
                results = [future.result() for future in futures]
                step["failed_call_count"] = sum(count for _, count in results)
            step["calls_per_s"] = round(options.device_count / step["wall_s"])
        with measure_step(report, "first_status", servers) as step:
            step["has_budgets"] = bool(run_command(directory, "status")["budgets"])
        while not run_command(directory, "status")["budgets"]:
            pass
        with measure_step(report, "status", servers) as step:
            step["device_count"] = (run_command(directory, "status")["budgets"] or {}).get("device_count")
        with measure_step(report, "enroll_1000", servers):
            enroll_devices(range(options.device_count, options.device_count + 1000))
        with measure_step(report, "scan", servers):
            accounts = uvloop.run(call_operator(configuration, lambda client: client.read_accounts()))
    totals = {get_device_id(index): total for totals, _ in results for index, total in totals.items()}
    report["correct_grant_count"] = sum(
        accounts[name].feature_spend == total == 2 * GRANT_COST for name, total in totals.items()
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--device-count", type=int, default=400_000)
    parser.add_argument("--accountant-count", type=int, default=8)
    parser.add_argument("--partition-count", type=int, default=4, help="of the feed")
    parser.add_argument("--window-size", type=int, default=448)
    parser.add_argument("--store", choices=["etcd", "sqlite"], default="etcd")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    report = {"options": vars(options)}
    try:
        with tempfile.TemporaryDirectory(prefix="dpsplit-") as directory:
            run_steps(Path(directory), options, report)
    finally:
        print(json.dumps(report, indent=None if options.json else 2))
    raise SystemExit(report["correct_grant_count"] != options.device_count)


if __name__ == "__main__":
    main()
