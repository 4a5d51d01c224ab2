"""Files of vehicle positions, as operators save them."""

import gzip
import zoneinfo

import pytest

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.counts.queries.positions import day_files
from dpsplit.counts.queries.positions.csv_import import FileFormat, import_positions

DAY = 20_484  # 2026-01-31
NOW_S = 86400 * (DAY + 365)
BERLIN = zoneinfo.ZoneInfo("Europe/Berlin")
HEADER = "vehicle,time,latitude,longitude\n"
CLEAN = f"{HEADER}007,2026-01-31T13:00:05Z,51.5,-7.25\n007,2026-01-31T13:00:35Z,51.501,-7.25\n"
EXPECTED_TRACKS = {"007": [(46_805, 51_500_000, -7_250_000), (46_835, 51_501_000, -7_250_000)]}


def import_text(directory, content, name="positions.csv", **options):
    (directory / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    return import_positions([directory / name], FileFormat(**options), directory / "store", NOW_S)


def read_day(directory, day=DAY):
    return {vehicle: fixes.tolist() for vehicle, fixes in day_files.read_tracks(directory / "store", day).items()}


def replace_times(first, second):
    return CLEAN.replace("2026-01-31T13:00:05Z", first).replace("2026-01-31T13:00:35Z", second)


@pytest.mark.parametrize(
    ("content", "options"),
    [
        (CLEAN, {}),
        (gzip.compress(CLEAN.encode()), {"name": "it's [1].csv.gz"}),
        (gzip.compress(CLEAN.replace("25\n", "25\r\n  \n", 1).encode()), {"name": "joined.csv.gz"}),
        (replace_times("2026-01-31 14:00:05.750+01:00", "2026-01-31 09:30:35 -0330"), {"time_zone": BERLIN}),
        (replace_times("1769864405", "1769864435250"), {}),
        (replace_times("1/31/2026 2:00:05 PM", "31-Jan-26 14:00:35"), {"time_zone": BERLIN, "date_order": "mdy"}),
        (
            "\ufeffExport\r\n\r\nFahrzeug;Date;Time;Lat;Lng;Stop\r\n\r\n".encode()
            + b'="007"; 31.01.2026;14:00:35;51,501 N;7,25 W;M\xfcnster\r\n007;31.01.2026;14:00:05;51,5;-7,25;"a;b"\r\n'
            + b";;;;;\r\nFahrzeug;Date;Time;Lat;Lng;Stop\r\n",
            {"time_zone": BERLIN, "columns": {"vehicle": "fahrzeug"}},
        ),
    ],
    ids=["clean", "gzip", "joined", "offsets", "unix", "names", "spreadsheet"],
)
def test_each_form_reads_like_the_clean_file(tmp_path, content, options):
    summary = import_text(tmp_path, content, **options)
    assert read_day(tmp_path) == EXPECTED_TRACKS
    assert (summary.position_count, summary.vehicle_count, summary.skipped_counts) == (2, 1, {})


@pytest.mark.parametrize(
    ("content", "options", "expected_text"),
    [
        (CLEAN.replace("Z", ""), {}, "pass --time-zone"),
        (replace_times("01/02/2026 13:00:05Z", ""), {}, "pass --date-order"),
        (replace_times("2026-03-29 02:30:00", ""), {"time_zone": BERLIN}, "skip this time"),
        (replace_times("2026-01-31 13:00:05 CET", ""), {"time_zone": BERLIN}, "expected a date and a time"),
        (replace_times("1.76986E+09", ""), {}, "expected a date and a time"),
        (replace_times("2026-01-31 13:00Z", "2026-01-31 13:00Z").replace("51.501", "51.6"), {}, "removed the seconds"),
        (CLEAN.replace("2026", "2036"), {}, "in the future"),
        (CLEAN.replace("51.501", "51501000"), {}, "latitude must be decimal degrees"),
        (CLEAN.replace("51.501", "51,501"), {}, "Line: 3"),
        (CLEAN.replace("\n007", '\n"007', 1), {}, "unterminated quote"),
        (CLEAN.replace("vehicle", "Fahrzeug"), {}, "--column vehicle=Fahrzeug"),
        (CLEAN.encode("utf-16"), {}, "UTF-8"),
        (gzip.compress(CLEAN.encode())[:-12], {"name": "positions.csv.gz"}, "end-of-stream"),
        (HEADER, {}, "no row has"),
    ],
    ids=lambda value: value if isinstance(value, str) and "\n" not in value else "",
)
def test_a_wrong_or_ambiguous_file_is_refused_and_changes_nothing(tmp_path, content, options, expected_text):
    with pytest.raises(InvalidInputError, match=f"positions.csv.*{expected_text}"):
        import_text(tmp_path, content, **options)
    assert not list((tmp_path / "store").iterdir())


def test_every_skipped_row_is_counted_under_its_reason(tmp_path):
    rows = [f"8,2026-01-31 14:{minute:02}:00,51,7" for minute in range(60)]
    rows += ["8,2026-01-31 14:00:00,52,7", "8,2026-10-25 02:30:00,51,7", ",2026-01-31 15:00:00,51,7"]
    rows += ["8,2026-01-31 15:00:00,0,0", "8,2026-01-31 15:01:00,NULL,NULL", "8,2026-01-31 15:02:00,51,"]
    summary = import_text(tmp_path, HEADER + "\n".join(rows), time_zone=BERLIN)
    assert summary.skipped_counts == {
        "absent_or_ambiguous_time": 1,
        "no_position": 3,
        "no_vehicle": 1,
        "conflicting_positions": 2,
    }
    assert summary.position_count == len(read_day(tmp_path)["8"]) == 59


def test_imports_add_up_and_a_deletion_takes_only_its_period(tmp_path):
    for content in CLEAN.replace("51.501", "40"), f"{HEADER}9,2026-02-01T00:00:00Z,1,2\n", CLEAN, CLEAN:
        import_text(tmp_path, content)
    assert read_day(tmp_path) == EXPECTED_TRACKS
    assert day_files.delete_positions(tmp_path / "store", 86400 * DAY + 46_806, 86400 * (DAY + 2)) == 2
    assert read_day(tmp_path) == {"007": EXPECTED_TRACKS["007"][:1]}
    assert [path.name for path in (tmp_path / "store").iterdir()] == ["2026-01-31.npz"]


def test_a_flipped_bit_in_a_stored_position_is_an_error(tmp_path):
    import_text(tmp_path, CLEAN)
    content = bytearray((path := tmp_path / "store" / "2026-01-31.npz").read_bytes())
    content[content.index((51_501_000).to_bytes(4, "little")) + 2] ^= 1
    path.write_bytes(content)
    with pytest.raises(DpsplitError, match="delete it and import again"):
        read_day(tmp_path)


def test_unreadable_day_is_an_error_that_the_page_and_the_api_can_show(tmp_path):
    (tmp_path / "store" / "2026-01-31.npz").mkdir(parents=True)
    with pytest.raises(DpsplitError, match=r"2026-01-31\.npz cannot be read"):
        read_day(tmp_path)
