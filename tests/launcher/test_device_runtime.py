from types import SimpleNamespace

import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.launcher.device_runtime import resolve_name
from dpsplit.protocol.identity import Role


@pytest.mark.parametrize(
    ("role", "expected_option"), [(Role.DEVICE, "--name (device_id in Python)"), (Role.EDGE, "--name")]
)
def test_error_for_several_credentials_names_the_option_that_selects_one(tmp_path, role, expected_option):
    configuration = SimpleNamespace(credentials_directory=tmp_path)
    (tmp_path / role / "north").mkdir(parents=True)
    assert resolve_name(configuration, role, None) == "north"
    (tmp_path / role / "south").mkdir()
    with pytest.raises(InvalidInputError) as error:
        resolve_name(configuration, role, None)
    assert str(error.value).endswith(f"select one of north, south with {expected_option}")
