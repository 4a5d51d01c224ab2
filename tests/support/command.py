"""The `dpsplit` command as a process."""

import asyncio
import contextlib
import json
import re
import subprocess
import sys
import time

import psutil

from dpsplit.launcher.local_configuration import generate_free_ports

COMMAND = (sys.executable, "-m", "dpsplit")


def run_command(*arguments, expected_status=0, **options):
    result = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True, **options)
    assert result.returncode == expected_status, result.stderr
    assert "Traceback" not in result.stderr
    return result


def replace_ports(configuration_path):
    """Give every server a port that the calling process has reserved against concurrent tests."""
    ports, text = generate_free_ports(), configuration_path.read_text()
    configuration_path.write_text(re.sub(r"port = \d+", lambda _: f"port = {next(ports)}", text))


def run_init_command(directory, *arguments, **options):
    """`init` reserves its ports only until it exits, so a concurrent test could take one while the servers are down."""
    run_command("init", directory, *arguments, **options)
    replace_ports(directory / "dpsplit.toml")


async def run_command_async(directory, *arguments, expected_status=0):
    """Run in `directory` without blocking the servers in the event loop. Return the JSON result, or else all output."""
    result = await asyncio.to_thread(
        run_command, *arguments, expected_status=expected_status, cwd=directory, timeout=600
    )
    return json.loads(result.stdout) if "--json" in arguments and result.stdout else result.stdout + result.stderr


@contextlib.contextmanager
def start_command(*arguments, log_path, **options):
    """Run the command during the block, then send SIGTERM and expect a clean exit."""
    with log_path.open("w") as log_file:
        process = subprocess.Popen([*COMMAND, *map(str, arguments)], stdout=log_file, stderr=log_file, **options)
    try:
        yield process
    finally:
        process.terminate()
        try:
            process.wait(60)
        finally:
            process.kill()
    assert process.returncode == 0, log_path.read_text()
    assert "Traceback" not in log_path.read_text(), log_path.read_text()


def wait_for_text(path, text, *, count=1, timeout_s=120):
    timeout_at_s = time.monotonic() + timeout_s
    while (content := path.read_text() if path.exists() else "").count(text) < count:
        assert time.monotonic() < timeout_at_s, f"{path} has {text!r} fewer than {count} times: {content[-2000:]}"
        time.sleep(0.05)


def read_results(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def is_running(process_id):
    try:
        return psutil.Process(process_id).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
