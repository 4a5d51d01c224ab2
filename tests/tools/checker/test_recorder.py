import os
import signal
import subprocess
import sys

import numpy as np
import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.tools.simulation.history_events import EventLog, EventWriter
from dpsplit.tools.simulation.history_frames import RECORD_DTYPE, FrameWriter, read_records
from dpsplit.tools.simulation.recorded_events import ResultSampled, RunClosed, RunStarted

KILLED_WRITER = """
import os, pathlib, signal, sys
from dpsplit.tools.simulation.history_events import EventWriter
from dpsplit.tools.simulation.recorded_events import RunClosed
from dpsplit.tools.simulation.history_frames import FrameWriter
directory = pathlib.Path(sys.argv[1])
frames, events = FrameWriter(directory / "frames"), EventWriter(directory / "events")
for index in range(5000):
    frames.append_capture(0, index, 0)
    events.append_event(index, RunClosed())
os.kill(os.getpid(), signal.SIGKILL)
"""


def test_every_appended_record_survives_sigkill(tmp_path):
    assert subprocess.run([sys.executable, "-c", KILLED_WRITER, tmp_path], check=False).returncode == -signal.SIGKILL
    assert read_records(tmp_path / "frames")["frame_index"].tolist() == list(range(5000))
    assert [time_s for time_s, _ in EventLog(tmp_path / "events").list_events(RunClosed)] == list(range(5000))


def test_each_field_of_a_record_is_read_back(tmp_path):
    values = tuple(range(1, 1 + len(RECORD_DTYPE)))
    frames = FrameWriter(tmp_path / "frames")
    frames.append_record(values)
    frames.append_capture(0, 0, 1)
    assert read_records(tmp_path / "frames").tolist() == [values, (0, 1, *[0] * (len(values) - 3), 1)]


def test_records_span_several_windows(tmp_path):
    writer = FrameWriter(tmp_path / "frames")
    for index in range(5000):
        writer.append_capture(0, index, 0)
    assert read_records(tmp_path / "frames")["frame_index"].tolist() == list(range(5000))


def test_torn_last_record_is_ignored_at_every_length(tmp_path):
    frames, events = FrameWriter(tmp_path / "frames"), EventWriter(tmp_path / "events")
    for index in range(2):
        frames.append_capture(0, index, 0)
        events.append_event(1.0, ResultSampled(0, 1, None, None, True, np.arange(3), None))
    records, event_size = (tmp_path / "frames").read_bytes(), (tmp_path / "events").stat().st_size // 2
    for size in range(RECORD_DTYPE.itemsize, 2 * RECORD_DTYPE.itemsize):
        for padding in (b"", bytes(200)):
            (tmp_path / "torn").write_bytes(records[:size] + padding)
            assert len(read_records(tmp_path / "torn")) == 1
    for size in reversed(range(event_size, 2 * event_size)):
        os.truncate(tmp_path / "events", size)
        [(_, event)] = EventLog(tmp_path / "events").list_events(ResultSampled)
        assert event.boxes.tolist() == [0, 1, 2]


def test_corrupt_event_is_an_error_that_names_the_file(tmp_path):
    (tmp_path / "events").write_bytes(b"\x01\0\0\0\xc1")
    with pytest.raises(InvalidInputError, match="events: the event at byte 0"):
        EventLog(tmp_path / "events")


def test_field_of_the_wrong_type_is_an_error_that_names_it(tmp_path):
    EventWriter(tmp_path / "events").append_event(0, RunStarted("many"))
    with pytest.raises(InvalidInputError, match="udp_drop_count"):
        EventLog(tmp_path / "events").list_events(RunStarted)
