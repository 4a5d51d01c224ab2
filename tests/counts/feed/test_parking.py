"""A camera that is parked by schedule raises no `silent` alert."""

import asyncio
import datetime

import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.feed.cameras import CameraRecord, CameraTable
from dpsplit.counts.feed.label_copy import LabelCopy
from dpsplit.protocol import labels
from dpsplit.protocol.labels import LabelSnapshot
from dpsplit.protocol.parking import parse_schedule
from dpsplit.store.records import encode_record
from tests.support.control_room import run_in_background

SCHEDULE = "23:30 - 5:00, Sat-Sun; mon 12:00-13:00 Europe/Berlin"


def get_time_s(text):
    return datetime.datetime.fromisoformat(text).timestamp()


@pytest.mark.parametrize(
    ("time", "expected"),
    [
        ("2027-01-12T23:29+01:00", False),
        ("2027-01-12T23:30+01:00", True),
        ("2027-01-11T04:59+01:00", True),  # from Sunday evening
        ("2027-01-11T05:00+01:00", False),
        ("2027-07-13T05:00+02:00", False),
        ("2027-01-10T15:00+01:00", True),
        ("2027-01-11T12:30+01:00", True),
        ("2027-01-12T12:30+01:00", False),
    ],
)
def test_a_schedule_follows_the_local_week(time, expected):
    assert parse_schedule(SCHEDULE).is_parked(get_time_s(time)) == expected
    assert parse_schedule("Always").is_parked(get_time_s(time))


@pytest.mark.parametrize("text", ["23:00-05:00", "yes", "UTC", "05:00-05:00 UTC", "25:00-05:00 UTC", "Sun Europe"])
def test_an_import_refuses_a_schedule_that_is_incomplete_or_ambiguous(text):
    with pytest.raises(InvalidInputError, match="parked must be"):
        labels.normalize_value("parked", text)


def test_silence_raises_an_alert_only_outside_the_schedule():
    stopped_at_s = get_time_s("2027-01-12T23:40+01:00")
    records = {name: CameraRecord(summary_time_s=stopped_at_s, last_release_time_s=stopped_at_s) for name in "ab"}
    table = CameraTable(records, stopped_at_s)
    table.set_schedules({"a": parse_schedule(SCHEDULE)})
    for time_s in range(int(stopped_at_s), int(get_time_s("2027-01-13T05:00+01:00")), 5):
        table.update_alerts(time_s)
        assert ("a", "silent") not in table.list_alerts()
    assert (table.cameras["a"].state, table.list_alerts()) == ("parked", [("b", "silent")])
    table.update_alerts(time_s + 5)
    assert (table.cameras["a"].state, sorted(table.list_alerts())) == ("silent", [("a", "silent"), ("b", "silent")])


async def test_a_service_that_starts_without_the_store_applies_its_saved_schedules(tmp_path):
    content = labels.compress_labels({"a": {"parked": "always"}, "b": {"route": "1"}, "c": {"parked": "Sun Mars/Base"}})
    (tmp_path / "labels.msgpack").write_bytes(encode_record(LabelSnapshot(b"1", [content])))
    applied = asyncio.Queue()

    async def set_schedules(schedules):
        applied.put_nowait(schedules)
        await asyncio.Event().wait()

    async with run_in_background(LabelCopy(None, tmp_path).run_forever(set_schedules)):
        assert await applied.get() == {"a": parse_schedule("always")}
