import pytest

from dpsplit.accountant.budget_options import BudgetOptions
from dpsplit.common.errors import InvalidInputError
from dpsplit.trust.device_table import read_device_table

EXPECTED_DEVICES = {"bus-1": BudgetOptions(fps=7.5, hours_per_day=18), "007": BudgetOptions()}


def read_content(tmp_path, content):
    (tmp_path / "fleet.csv").write_bytes(content)
    return read_device_table(tmp_path / "fleet.csv")


@pytest.mark.parametrize(
    "content",
    [
        b"device_id,fps,hours_per_day\nbus-1,7.5,18\n007,,\n",
        b'\xef\xbb\xbf"Device ID","FPS","Hours per day"\r\n"bus-1","7,5","18"\r\n,,\r\n\r\n007\r\n',
        b"Fleet of the north depot\n\ndevice_id;depot;fps;hours_per_day\nbus-1;M\xfcnster;7,5;18\n007;;;",
        b"hours_per_day\tdevice_id\tfps\t\r18.0\t bus-1 \t7.50\t\r\t007\t\t\r",
    ],
)
def test_spreadsheet_exports_read_like_the_clean_file(tmp_path, content):
    assert read_content(tmp_path, content) == EXPECTED_DEVICES


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"name\nbus-1\n", "no header row has a device_id column"),
        ("device_id\nbus-1\n".encode("utf-16"), "UTF-8"),
        (b"device_id\n", "no device"),
        (b"device_id\nbus-1\nbus-1\n", "row 3: device bus-1 is listed twice"),
        (b"device_id\n../bus\n", r"row 2: .*'\.\./bus'"),
        (b"device_id,fps\n,15\n", "row 2: a name has"),
        (b"device_id,fps\nbus-1,600\n", "row 2: fps = '600'"),
        (b"device_id,fps\nbus-1,nan\n", "row 2: fps = 'nan'"),
        (b"device_id,fps\nbus-1,7,5\n", "row 2: 3 values for 2 columns"),
        (b"device_id,fps\nbus-1,15\nTotal,15\n", "row 3: 'Total' starts a summary"),
        (b"device_id\nbus-1\nGrand Total:\n", "row 3: 'Grand Total:' starts a summary"),
        (b"device_id\nbus-1\ndevice_id\nbus-2\n", "row 3: 'device_id' starts a summary or header row"),
        pytest.param(b"device_id" + b"\n" * 2**21, "more than 1048576 lines", id="lines"),
        pytest.param(b"device_id" + b",a" * 2**16, "more than 65536 bytes", id="line_length"),
        pytest.param(b"device_id" + b"".join(b",c%d" % i for i in range(1000)), "1001 columns", id="columns"),
        pytest.param(b"device_id" + b',"\n"' * 2**16, "row 1 has 65537 values", id="row_length"),
        pytest.param(
            b"device_id,feature_epsilon" + b"".join(b"\nb%d,%d" % (i, i) for i in range(50_001)),
            "distinct budget values",
            id="plans",
        ),
        (b"device_id,years\nbus-1,1\n", "rename it to lifetime_years"),
        (b"device_id,fps,FPS\nbus-1,1,2\n", "fps appears twice"),
        (b'device_id,feature_epsilon\nbus-1,"1,500"\n', "feature_epsilon = '1,500' is ambiguous"),
        (b"device_id,Feature Rho\nbus-1,10\n", "column feature_rho: .*feature_epsilon.*budget open"),
        (b"device_id;feature_epsilon\nbus-1;1.500\n", "feature_epsilon = '1.500' is ambiguous"),
        (b'device_id,note\nbus-1,"open quote\nbus-2,x\n', "unexpected end of data"),
    ],
)
def test_invalid_table_names_the_file_and_the_cause(tmp_path, content, message):
    with pytest.raises(InvalidInputError, match=rf"fleet\.csv: .*{message}"):
        read_content(tmp_path, content)
