import os
import subprocess
import sys

import pytest

PROGRAM = """
import sys
from dpsplit.cli.confirmation import confirm_changes
confirm_changes("The cap rises:", ["camera-1: 8 to 32"], is_confirmed="--yes" in sys.argv)
print("applied")
"""


def run_program(stdin, *arguments):
    command = [sys.executable, "-c", PROGRAM, *arguments]
    result = subprocess.run(command, stdin=stdin, capture_output=True, text=True, timeout=120)
    assert "The cap rises:\n  camera-1: 8 to 32\n" in result.stderr
    return result


@pytest.mark.parametrize(("answer", "is_applied"), [("y", True), ("YES", True), ("", False), ("no", False)])
def test_terminal_user_decides(answer, is_applied):
    controller, terminal = os.openpty()
    os.write(controller, f"{answer}\n".encode())
    result = run_program(terminal)
    os.close(controller)
    os.close(terminal)
    assert (result.stdout == "applied\n") == is_applied


def test_script_needs_yes_option():
    refused = run_program(subprocess.DEVNULL)
    assert not refused.stdout
    assert "pass --yes" in refused.stderr
    assert run_program(subprocess.DEVNULL, "--yes").stdout == "applied\n"
