"""A command's output is complete, even if the kernel takes only a part of a write."""

import os
import subprocess
import sys

import pytest

from tests.support.command import COMMAND, run_command

OUTPUT_BYTES = 2**22
# A signal ends a blocked write early, as the teardown of libuv's io_uring does.
PROGRAM = """
import signal, sys, typer
from dpsplit.cli.main import app, main

@app.command("write")
def write_output() -> None:
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    text = "x" * {size_bytes}
    {statement}
    signal.setitimer(signal.ITIMER_REAL, 0)

main()
"""


@pytest.mark.parametrize("statement", ["print(text)", "typer.echo(text.encode())", "print(text, file=sys.stderr)"])
def test_unbuffered_output_survives_a_short_write(statement):
    command = [sys.executable, "-c", PROGRAM.format(size_bytes=OUTPUT_BYTES, statement=statement), "write"]
    result = subprocess.run(command, capture_output=True, check=True, env=os.environ | {"PYTHONUNBUFFERED": "1"})
    assert len(result.stdout + result.stderr) == OUTPUT_BYTES + 1


@pytest.mark.parametrize("redirections", [">&-", "<&- 2>&-"])
def test_a_command_with_closed_streams_keeps_its_exit_status(tmp_path, redirections):
    run_command("init", ".", "--detection-only", cwd=tmp_path)
    command = ["sh", "-c", f'exec "$@" {redirections}', "sh", *COMMAND, "devices"]
    assert subprocess.run(command, cwd=tmp_path, capture_output=True).returncode == 1  # no server runs


def test_summary_stays_out_of_a_file_that_is_written_to_standard_output(tmp_path):
    program = """
from pathlib import Path
from dpsplit.cli.main import app, main
from dpsplit.cli.output import Result
from dpsplit.common.files import write_file_atomically

@app.command("write")
def write_output(path: Path) -> Result:
    write_file_atomically(path, b"row\\n")
    return Result({}, "summary")

main()
"""
    for path, expected_output in (("/dev/stdout", ("row\n", "summary\n")), (tmp_path / "rows", ("summary\n", ""))):
        result = subprocess.run([sys.executable, "-c", program, "write", path], capture_output=True, text=True)
        assert (result.stdout, result.stderr) == expected_output
