import json

import pytest

from tests.support.command import run_command


def test_command_prints_epsilon():
    output = run_command("epsilon", "--rho", "1", "--delta", "1e-6", "--json").stdout
    assert json.loads(output)["epsilon"] == pytest.approx(7.766, abs=1e-3)


@pytest.mark.parametrize(
    ("rho", "delta", "cause"), [("-1", "1e-6", "rho"), ("nan", "1e-6", "rho"), ("1", "0", "delta"), ("1", "1", "delta")]
)
def test_command_refuses_values_outside_the_domain(rho, delta, cause):
    result = run_command("epsilon", "--rho", rho, "--delta", delta, expected_status=2)
    assert f"{cause} must be" in result.stderr
