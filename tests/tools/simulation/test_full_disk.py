import subprocess
import sys

from dpsplit.tools.simulation.full_disk import set_disk_state
from dpsplit.tools.simulation.history_events import EventLog
from dpsplit.tools.simulation.recorded_events import ReasonNamed

WRITER_SCRIPT = """
import pathlib, sys
from dpsplit.tools.simulation.history_events import EventWriter
from dpsplit.tools.simulation.recorded_events import ReasonNamed
writer = EventWriter(pathlib.Path("history"))
for line in sys.stdin:
    writer.append_event(0, ReasonNamed(line.strip()))
    try:
        print(pathlib.Path("data").write_text("x"), flush=True)
    except OSError:
        print("failed", flush=True)
"""


def test_full_disk_fails_every_write_but_those_of_the_history(tmp_path):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", WRITER_SCRIPT], cwd=tmp_path, text=True, **pipes) as process:
        for is_full, expected_line in ((False, "1\n"), (True, "failed\n"), (False, "1\n")):
            set_disk_state(process.pid, is_full=is_full)
            print(is_full, file=process.stdin, flush=True)
            assert process.stdout.readline() == expected_line
    events = EventLog(tmp_path / "history").list_events(ReasonNamed)
    assert [event.reason for _, event in events] == ["False", "True", "False"]
