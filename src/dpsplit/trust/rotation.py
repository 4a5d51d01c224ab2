"""Replaces the authority and the signing keys of a running fleet, in three steps.

After `start` every host trusts both sets of keys, after `switch` it uses the new set, and after `finish` it trusts that
set alone. Hosts at two adjacent steps work together, so each can be renewed and restarted at its own time.
"""

import asyncio
import itertools
import time
from collections.abc import Callable

import msgspec

from dpsplit.administration.operator_client import OperatorClient
from dpsplit.administration.statement_publisher import list_servers
from dpsplit.common.errors import ConflictError, DpsplitError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.edge_messages import LIST_EDGES, EdgeListing
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.signatures import Trust
from dpsplit.rounds.coordinator.registry import Registry, SigningKeys
from dpsplit.transport.edge_list import merge_edges
from dpsplit.transport.rpc_client import retry_unavailable
from dpsplit.trust.authority import CERTIFICATE_LIFETIME_DAYS, ROTATED_ROLES, Authority, Rotation, Step, get_step
from dpsplit.trust.authority_checks import check_authority, check_authority_keys, check_authority_number

_MAX_NAMED_HOST_COUNT = 10


async def advance_rotation(
    client: OperatorClient,
    authority: Authority,
    step: Step,
    *,
    confirm_lagging_hosts: Callable[[list[str]], None] | None = None,
    reason: str = "",
) -> Authority:
    """Return the authority at `step`, which knows every revocation even if its directory is an old copy.

    Every host must run with the previous step's credentials, unless `confirm_lagging_hosts` accepts the others.
    """
    check_authority_number(authority, client.runtime.credentials.trust.number)
    await client.read_statement()
    rotation = authority.rotation
    current_step = rotation.step if rotation else "finish"
    if rotation is None or current_step != step:
        if step != (next_step := get_step(authority.number + 1)):
            raise ConflictError(f"the next step is `dpsplit rotate {next_step}`, not {step}")
        if rotation and (names := await list_lagging_hosts(client, rotation)):
            if confirm_lagging_hosts is None:
                raise ConflictError(
                    f"{len(names):,} hosts have not run with credentials from after `dpsplit rotate {current_step}`, "
                    f"first {', '.join(names[:_MAX_NAMED_HOST_COUNT])}; install their credentials and restart them, "
                    "or pass --force, which cuts them off until then"
                )
            confirm_lagging_hosts(names)
        # At `finish`, this signs the statement with a certificate of the new authority, before the old one goes.
        key_set_id = await _publish_step(client, authority, step, reason, is_forced=confirm_lagging_hosts is not None)
        if step == "finish":
            await _retire_coordinator_key(client, authority)
        # A certificate's times are whole seconds, and must tell on which side of the step it was issued.
        started_at_s = int(time.time()) + 1
        await asyncio.sleep(1)
        finished_count = rotation.finished_count + (step == "start") if rotation else 0
        revoked_keys = {
            "switch": client.runtime.fleet.revoked_credential_keys | authority.revoked_key_digests,
            "finish": rotation.keys_revoked_before_switch if rotation else None,
        }.get(step)
        rotation = Rotation(step, started_at_s, finished_count=finished_count, keys_revoked_before_switch=revoked_keys)
        authority.write_rotation(rotation, key_set_id)
    else:
        await check_authority(client, authority)
    authority = Authority(authority.directory)
    authority.add_revocations(client.runtime.fleet.revoked_credential_keys)  # with those made during a prompt
    return authority


async def _publish_step(
    client: OperatorClient, authority: Authority, step: Step, reason: str, *, is_forced: bool
) -> bytes:
    """Record `step` in the statement, which admits one set of new keys, and return the identifier of that set."""
    fleet, number = client.runtime.fleet, authority.number + 1
    key_set_id = authority.newest_key_set_id
    if step == "start":
        key_set_id = authority.prepare_next_keys(fleet.statement.key_set_id)

    def check_keys() -> None:
        replaces_start = is_forced and step == "start" and fleet.statement.credential_number == number
        if fleet.statement.key_set_id != key_set_id and not replaces_start:
            check_authority_keys(client.runtime, authority)

    action = client.build_action(f"{step}_rotation", reason)
    await client.change_statement(
        action, credential_number=number, key_set_id=key_set_id, check_previous=check_keys, is_forced=True
    )
    return key_set_id


async def _retire_coordinator_key(client: OperatorClient, authority: Authority) -> None:
    """Keep the stored versions valid, even if no coordinator has run with the credentials of `switch`."""
    role_key = authority.get_role_key(Role.COORDINATOR)
    assert role_key is not None
    registry = Registry(client.store, SigningKeys(role_key, msgspec.json.decode(authority.trust_json, type=Trust)))
    await retry_unavailable(registry.retire_previous_key)


async def list_revoked_key_holders(client: OperatorClient, authority: Authority) -> list[str]:
    """Return the servers that were revoked after `switch`. Only the log has what another copy of `authority` did."""
    logged_holders: set[str] = set()
    revoked_keys, is_switched = set(), False
    for action in await client.read_actions():
        if action.action == "start_rotation":
            logged_holders, is_switched = set(), False
        is_switched |= action.action == "switch_rotation"
        for name, fields in action.changes.items() if action.action == "revoke_certificate" else ():
            if fields.get("role") in ROTATED_ROLES and fields["key_digest"] not in revoked_keys:
                revoked_keys.add(fields["key_digest"])
                if is_switched:
                    logged_holders.add(f"{fields['role']} {name}")
    return sorted(logged_holders | {f"{item.role} {item.name}" for item in authority.list_revoked_key_holders()})


async def list_lagging_hosts(client: OperatorClient, rotation: Rotation) -> list[str]:
    """Return the servers and devices that do not answer, or last ran, with the credentials of `rotation`."""
    runtime, min_expiry_s = client.runtime, rotation.started_at_s + CERTIFICATE_LIFETIME_DAYS * 86400

    def is_outdated(credential_number: int, expires_at_s: float) -> bool:
        """A host of release 0.3 or earlier, and a device that has not run yet, report the number 0."""
        return 0 < credential_number < rotation.credential_number or expires_at_s < min_expiry_s

    async def is_lagging(endpoint: Endpoint) -> bool:
        try:
            health = await runtime.client.call_method(endpoint, GET_HEALTH, Empty())
        except DpsplitError:
            return True
        return is_outdated(health.credential_number, health.certificate_expires_at_s)

    async def list_announced_edges(accountant: Endpoint) -> list[EdgeListing]:
        try:
            return await runtime.client.call_method(accountant, LIST_EDGES, Empty())
        except DpsplitError:  # that accountant is reported
            return []

    answers = await asyncio.gather(*map(list_announced_edges, runtime.fleet.get_endpoints(Role.ACCOUNTANT)))
    edges = merge_edges(runtime.fleet.get_endpoints(Role.EDGE), itertools.chain(*answers))
    endpoints = list(dict.fromkeys(list_servers(runtime) + edges))
    results = await asyncio.gather(*map(is_lagging, endpoints))
    names = [f"{endpoint.role} {endpoint.name}" for endpoint, result in zip(endpoints, results, strict=True) if result]
    return names + [
        f"device {account.device_id}"
        for account in (await client.read_accounts()).values()
        if not account.is_revoked and is_outdated(account.credential_number, account.certificate_expires_at_s)
    ]
