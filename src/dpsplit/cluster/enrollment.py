"""Enrolment of devices that run on the operator's own machine."""

import re
from collections.abc import Mapping

from dpsplit.accountant.client import Enrollment, open_operator_client
from dpsplit.accountant.ledger import BudgetPlan
from dpsplit.cluster.authority import Authority
from dpsplit.privacy.profiles import DEFAULT_TRAINING_BUDGET
from dpsplit.protocol.configuration import Configuration
from dpsplit.protocol.credentials import TRUST_FILE_NAME, Credentials
from dpsplit.protocol.errors import InvalidInputError
from dpsplit.protocol.identity import NAME_PATTERN, Role, read_identity
from dpsplit.protocol.runtime import Runtime


def check_name(name: str) -> str:
    if not re.match(NAME_PATTERN, name):
        raise InvalidInputError(
            f"a name has 1 to 63 ASCII letters, digits, '_', '.' or '-' and starts with a letter or digit, got {name!r}"
        )
    return name


def build_default_plan(configuration: Configuration) -> BudgetPlan:
    """Return the budgets with which a device can spend at the profile's rate for its planned lifetime."""
    frame_count = configuration.fleet.planned_frame_count
    return BudgetPlan(
        feature_budget=configuration.privacy.build_profile().rate * frame_count,
        training_budget=DEFAULT_TRAINING_BUDGET,
        planned_frame_count=frame_count,
    )


async def enroll_local_devices(runtime: Runtime, authority: Authority, plans: Mapping[str, BudgetPlan]) -> list[str]:
    """Give each device of `plans` credentials in the configured directory and an account, and return the new devices.

    `runtime` is an operator's, and the store must be running. Existing credentials and accounts stay as they are.
    """
    enrollments = {}
    for device_id, plan in plans.items():
        directory = runtime.configuration.get_credentials_directory(Role.DEVICE, check_name(device_id))
        if (directory / TRUST_FILE_NAME).exists():
            identity = Credentials(directory).identity
        else:
            identity = read_identity(authority.issue_credentials(directory, Role.DEVICE, device_id))
        enrollments[device_id] = Enrollment(identity.key_digest, plan)
    async with open_operator_client(runtime) as client:
        return await client.enroll_devices(enrollments)
