"""An operator's names, columns and budget options mean what the manual says, or are refused."""

import pytest

from dpsplit.accountant import ledger
from dpsplit.accountant.budget_options import BudgetOptions, parse_budget_options
from dpsplit.accountant.plan_changes import plan_raises
from dpsplit.accountant.summary import build_device_record
from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role, read_identity
from dpsplit.trust import certificate_requests
from dpsplit.trust.device_table import read_device_table


def build_account(configuration, options):
    return ledger.create_account("bus-1", bytes(32), options.build_plan(configuration.privacy, configuration.fleet))


@pytest.mark.parametrize(
    "column",
    [
        "Hours/Day",
        "fsp",
        "Frames/s",
        "Frame rate",
        "Rate (fps)",
        "Life (years)",
        "DailyHours",
        "CameraFPS",
        "PrivacyProfile",
    ],
)
def test_column_that_resembles_an_option_is_refused(tmp_path, column):
    (path := tmp_path / "fleet.csv").write_text(f"Device ID,{column}\nbus-1,5\n")
    with pytest.raises(InvalidInputError, match="rename it to"):
        read_device_table(path)


def test_ignored_columns_are_named(tmp_path, caplog):
    (path := tmp_path / "fleet.csv").write_text("device_id,Neighbourhood,Uptime\nbus-1,north,8\n")
    assert read_device_table(path) == {"bus-1": BudgetOptions()}
    assert "ignored: 'neighbourhood', 'uptime'" in caplog.text


async def test_one_name_in_two_roles_keeps_both_bundles(deployment, tmp_path):
    configuration, authority, roles = deployment.configuration, deployment.authority, [Role.OPERATOR, Role.MONITOR]
    (directory := tmp_path / "bundles").mkdir()
    for role in roles:
        (path := tmp_path / "alice.csr").write_bytes(
            certificate_requests.create_request(configuration, role, "alice")[0]
        )
        applicants = list(certificate_requests.read_requests([path], role).values())
        certificate_requests.write_bundles(configuration, authority, applicants, directory)
    for output_directory in directory, tmp_path / "renewed":
        assert certificate_requests.renew_bundles(configuration, authority, [directory], output_directory) == 2
        certificates = [
            certificate_requests.install_bundle(configuration, path) for path in sorted(output_directory.iterdir())
        ]
        assert [read_identity(certificate).role for certificate in certificates] == roles


async def test_training_raise_of_all_cameras_skips_chosen_and_exhausted_budgets(deployment):
    configuration = deployment.configuration
    epsilons = {"default": None, "chosen": 1e6, "exhausted": 0.0}
    accounts = {
        name: build_account(configuration, BudgetOptions(feature_epsilon=value)) for name, value in epsilons.items()
    }
    selection = dict.fromkeys(accounts, BudgetOptions(training_rho=16))
    assert list(plan_raises(configuration, accounts, selection, is_named=False).plans) == ["default"]


async def test_raise_with_a_lower_frame_rate_plans_the_given_lifetime(deployment):
    configuration = deployment.configuration
    account = build_account(configuration, BudgetOptions())
    selection = {"bus-1": BudgetOptions(profile="accurate", fps=10, lifetime_years=5)}
    plan = plan_raises(configuration, {"bus-1": account}, selection, is_named=True).plans["bus-1"]
    assert round(build_device_record(ledger.raise_budget(account, plan), configuration).planned_days_left) == 1825


async def test_tiny_frame_rate_is_refused_and_a_stored_one_is_reported(deployment):
    account = build_account(deployment.configuration, BudgetOptions.model_construct(fps=1e-300))
    assert build_device_record(account, deployment.configuration).planned_days_left == 0
    with pytest.raises(InvalidInputError, match="fps"):
        parse_budget_options(None, 1e-300, None, None, None, None)
