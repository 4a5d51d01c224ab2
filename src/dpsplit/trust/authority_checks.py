"""Refuses a copy of the authority that has missed a step of a rotation."""

from dpsplit.administration.operator_client import OperatorClient
from dpsplit.administration.statement_publisher import read_stored_statement
from dpsplit.common.errors import ConflictError
from dpsplit.transport.rpc_client import retry_unavailable
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import Authority


async def check_authority(client: OperatorClient, authority: Authority) -> None:
    """Raise ConflictError unless `authority` issues the credentials of the fleet's current step."""
    runtime = client.runtime
    await retry_unavailable(lambda: read_stored_statement(runtime, client.store))
    check_authority_against_statement(runtime, authority)


def check_authority_against_statement(runtime: Runtime, authority: Authority) -> None:
    check_authority_number(authority, max(runtime.credentials.trust.number, runtime.fleet.statement.credential_number))
    check_authority_keys(runtime, authority)


def check_authority_number(authority: Authority, min_number: int) -> None:
    if authority.number < min_number:
        raise ConflictError(
            f"{authority.directory} is an old copy: it issues credentials with the number {authority.number}, and the "
            f"fleet has {min_number}; use the current copy, or repeat an interrupted `dpsplit rotate`"
        )


def check_authority_keys(runtime: Runtime, authority: Authority) -> None:
    statement = runtime.fleet.statement
    if statement.credential_number >= authority.number and statement.key_set_id != authority.newest_key_set_id:
        raise ConflictError(
            f"{authority.directory} is an old copy: `dpsplit rotate start` has run with another one; use that copy. If "
            "it is lost, and no host has installed its credentials, run `dpsplit rotate start --force`"
        )
