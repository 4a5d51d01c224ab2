import gzip
import math

import numpy as np
import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.link_delay import LinkDelay
from dpsplit.tools.simulation.scenario import NetworkSettings, load_scenario
from dpsplit.tools.simulation.trace import load_trace

TABLE = "test_index,time_s,round_trip_ms\n0,0.0,50\n0,0.2,\n0,0.4,70\n1,0.0,300\n"


@pytest.mark.parametrize(
    ("name", "content"),
    [("a.csv.gz", gzip.compress(TABLE.encode())), ("a.csv", TABLE.replace("\n", "\r\n").encode("utf-8-sig"))],
    ids=["gzip", "bom and crlf"],
)
def test_tests_play_in_turn_and_repeat(tmp_path, name, content):
    (tmp_path / name).write_bytes(content)
    trace = load_trace(tmp_path / name)
    times_s = [0.1, 0.3, 0.5, 0.7, 0.9]
    expected_s = [0.05, math.inf, 0.07, 0.3, 0.05]
    assert trace.get_round_trips_s(np.array(times_s)).tolist() == expected_s
    table = FaultTable.create(tmp_path / "table", [Role.DEVICE])
    delay = LinkDelay(NetworkSettings(round_trip_ms=1, jitter_ms=1))
    delay.replay_trace(trace, -7, table)
    assert delay.draw_round_trip_s(0) == trace.median_round_trip_s
    table.header.start_monotonic_s = 100
    assert [delay.draw_round_trip_s(107 + time_s) for time_s in times_s] == expected_s


@pytest.mark.parametrize(
    ("content", "fragment"),
    [
        ("time_s\n0\n", "lacks the column round_trip_ms"),
        ("time_s,round_trip_ms\n0,fast\n", "line 2: round_trip_ms = 'fast'"),
        ("time_s,round_trip_ms\n1,5\n0,5\n", "line 3: time_s = 0"),
        ("time_s,round_trip_ms\n0,\n", "no row has a round_trip_ms"),
    ],
)
def test_invalid_trace_names_the_cause(tmp_path, content, fragment):
    (tmp_path / "a.csv").write_text(content)
    (tmp_path / "a.toml").write_text('seed = 1\nduration_s = 1\nfleet.device_count = 1\nnetwork.trace = "a.csv"')
    with pytest.raises(InvalidInputError, match=f"a.toml: network.trace = .*a.csv.*{fragment}"):
        load_scenario(tmp_path / "a.toml")
