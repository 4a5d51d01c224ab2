import csv

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.labels import normalize_value
from dpsplit.trust.device_table import format_label_table, read_label_table

EXPECTED_LABELS = {
    "bus-1": {"site": "Münster Nord", "route": "007", "latitude": "51.96", "longitude": "-7.625"},
    "gate-2": {"site": "", "route": "A,1", "latitude": "", "longitude": ""},
}


def read_text(tmp_path, text, encoding="utf-8", **options):
    (tmp_path / "labels.csv").write_bytes(text.encode(encoding))
    return read_label_table(tmp_path / "labels.csv", **options)


@pytest.mark.parametrize(
    "text",
    [
        'device_id,site,route,latitude,longitude\nbus-1,Münster Nord,007,51.96,-7.625\ngate-2,,"A,1"\n',
        "\ufeffCameras\r\n\r\nDevice ID;Site;Route;Lat;Lon;\r\n"
        "bus-1;Münster Nord;007;51,960;-7,625;\r\n;;\r\ngate-2;;A,1",
        "site\tdevice_id\troute\tlatitude\tlng\n"
        '"Mu\u0308nster\u00a0\nNord "\tbus-1\t="007"\t51.96° N\t7.625 W\n\tgate-2\tA,1',
        "sep=;\nDeviceID;site;route;latitude;longitude\nbus-1;Münster Nord\u200b;007;+51.96;\u22127.625\ngate-2;;A,1;;",
    ],
)
def test_spreadsheet_exports_read_like_the_clean_file(tmp_path, text):
    assert read_text(tmp_path, text) == EXPECTED_LABELS


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("device_id\nbus-1\n", "no column besides device_id"),
        ("device_id,site,Site\nbus-1,a,b\n", "site appears twice"),
        ("device_id,site\nbus-1,Münster\n", "row 2: site is not UTF-8"),
        ("device_id,site\nbus-1,a\x1bb\n", "row 2: site has a control character"),
        (f"device_id,site\nbus-1,{'x' * 257}\n", "row 2: site has 257 characters; the limit is 256"),
        ("device_id,a=b\nbus-1,x\n", "no '='"),
        ("device_id" + "".join(f",c{index}" for index in range(65)), "65 labels; the limit is 64"),
        ("device_id,latitude\nbus-1,91\n", "row 2: latitude must be decimal degrees from -90 to 90, got '91'"),
        ("device_id,latitude\nbus-1,51.960.123\n", "row 2: latitude must be"),
        ("device_id,latitude\nbus-1,7.6 E\n", "row 2: latitude must be"),
        ("device_id,longitude\nbus-1,-7.6 W\n", "row 2: longitude must be"),
        ("device_id,site,\nbus-1,a,b\n", "row 2: 'b' is in a column without a name"),
        ("device_id,site\n,north\n", "row 2: a name has"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=rf"labels\.csv: .*{message}"):
        read_text(tmp_path, text, "latin-1")


def test_budget_columns_of_an_enrollment_are_no_labels(tmp_path):
    assert read_text(tmp_path, "device_id,fps,site\nbus-1,5,a\n", has_budget_options=True) == {"bus-1": {"site": "a"}}


@settings(max_examples=150, derandomize=True, deadline=None)
@given(st.text("'=+-@\",;|1.aü ", min_size=1, max_size=6))
def test_export_has_no_formula_and_reads_back(tmp_path_factory, text):
    labels_by_device = {"bus-1": {"+key": normalize_value("site", text)}}
    content = format_label_table(["+key"], labels_by_device).decode()
    for cell in (cell for row in csv.reader(content.splitlines()) for cell in row):
        assert not cell.startswith(("=", "+", "-", "@")) or float(cell) < 0
    assert read_text(tmp_path_factory.getbasetemp(), content) == labels_by_device
