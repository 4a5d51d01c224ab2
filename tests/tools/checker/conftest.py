import pytest

from dpsplit.tools.simulation.checker import check_history
from tests.support.scripted_history import Script


@pytest.fixture
def script(tmp_path):
    return Script(tmp_path / "history")


@pytest.fixture
def assert_violation(script):
    def assert_violation(condition, fragment):
        violations = check_history(script.directory).violations
        assert any(item["condition"] == condition and fragment in item["detail"] for item in violations), violations

    return assert_violation
