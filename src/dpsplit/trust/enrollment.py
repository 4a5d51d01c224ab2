"""Enrolment of devices on the operator's own machine, and the log of other roles' certificates."""

from collections.abc import Iterable, Mapping
from pathlib import Path

from dpsplit.accountant.budget_options import BudgetOptions
from dpsplit.accountant.ledger import BudgetPlan
from dpsplit.administration.operator_client import Enrollment, OperatorClient, open_operator_client
from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import write_files_atomically
from dpsplit.configuration.deployment import Configuration
from dpsplit.protocol.identity import Identity, Role, check_name, read_identity
from dpsplit.transport.credentials import TRUST_FILE_NAME, Credentials
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import Authority
from dpsplit.trust.authority_checks import check_authority


def build_default_plan(configuration: Configuration) -> BudgetPlan:
    """Return the budgets with which a device can spend at the profile's rate for its planned lifetime."""
    return BudgetOptions().build_plan(configuration.privacy, configuration.fleet)


async def enroll_local_devices(
    runtime: Runtime, authority: Authority, plans: Mapping[str, BudgetPlan], *, reason: str = ""
) -> list[str]:
    """Give each device of `plans` credentials in the configured directory and an account, and return the new devices.

    `runtime` is an operator's, and the store must be running. Existing credentials and accounts stay as they are.
    """
    async with open_operator_client(runtime) as client:
        await check_authority(client, authority)
    enrollments = {}
    new_files: dict[Path, bytes] = {}
    for device_id, plan in plans.items():
        directory = runtime.configuration.get_credentials_directory(Role.DEVICE, check_name(device_id))
        if (directory / TRUST_FILE_NAME).exists():
            credentials = Credentials(directory)
            identity, expires_at_s = credentials.identity, credentials.expires_at_s
        else:
            certificate, contents = authority.build_credentials(directory, Role.DEVICE, device_id)
            identity, expires_at_s = read_identity(certificate), int(certificate.not_valid_after_utc.timestamp())
            new_files |= contents
        enrollments[device_id] = Enrollment(identity.key_digest, plan, expires_at_s)
    write_files_atomically(new_files)  # every key is durable before its account exists
    async with open_operator_client(runtime) as client:
        return await client.enroll_devices(enrollments, reason=reason)


async def log_certificates(client: OperatorClient, identities: Iterable[Identity], reason: str) -> None:
    """Log the keys of servers, operators or monitors before they are certified."""
    action = client.build_action("issue_certificate", reason)
    await client.read_statement()
    for identity in identities:
        check_unrevoked(client.runtime, identity)
        action.changes[identity.name] = {"role": identity.role.value, "key_digest": identity.key_digest.hex()}
    await client.log_action(action)


def check_unrevoked(runtime: Runtime, identity: Identity) -> None:
    if runtime.fleet.is_revoked(identity):
        raise InvalidInputError(
            f"the key of {identity.role} {identity.name} is revoked; delete its credential directory on its host, "
            "and repeat `dpsplit enroll request`"
        )
