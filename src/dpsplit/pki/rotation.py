"""Replaces the authority and the signing keys of a running fleet, in three steps.

After `start` every host trusts both sets of keys, after `switch` it uses the new set, and after `finish` it trusts that
set alone. Hosts at two adjacent steps work together, so each can be renewed and restarted at its own time.
"""

import asyncio
import time
from collections.abc import Callable

from dpsplit.administration.operator_client import OperatorClient
from dpsplit.administration.statement_publisher import list_servers
from dpsplit.common.errors import ConflictError, DpsplitError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.pki.authority import CERTIFICATE_LIFETIME_DAYS, Authority, Rotation, Step, get_step
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.messages import Empty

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
    if (number := client.runtime.credentials.trust.number) > authority.number:
        raise ConflictError(
            f"{authority.directory} is an old copy: it issues credentials with the number {authority.number}, and "
            f"operator {client.runtime.name} has {number}"
        )
    await client.read_statement()
    authority.add_revocations(client.runtime.fleet.revoked_credential_keys)
    rotation = authority.rotation
    current_step = rotation.step if rotation else "finish"
    if rotation is None or current_step != step:
        if step != (next_step := get_step(authority.number + 1)):
            raise ConflictError(f"the next step is `dpsplit rotate {next_step}`, not {step}")
        if rotation and step != "start" and (names := await list_lagging_hosts(client, rotation)):
            if confirm_lagging_hosts is None:
                raise ConflictError(
                    f"{len(names):,} hosts have not run with credentials from after `dpsplit rotate {current_step}`, "
                    f"first {', '.join(names[:_MAX_NAMED_HOST_COUNT])}; install their credentials and restart them, "
                    "or pass --force, which cuts them off until then"
                )
            confirm_lagging_hosts(names)
        # At `finish`, this signs the statement with a certificate of the new authority, before the old one goes.
        await client.change_statement(client.build_action(f"{step}_rotation", reason), is_forced=True)
        # A certificate's times are whole seconds, and must tell on which side of the step it was issued.
        started_at_s = int(time.time()) + 1
        await asyncio.sleep(1)
        finished_count = rotation.finished_count + (step == "start") if rotation else 0
        authority.write_rotation(Rotation(step, started_at_s, finished_count=finished_count))
    return Authority(authority.directory)


async def list_lagging_hosts(client: OperatorClient, rotation: Rotation) -> list[str]:
    """Return the servers and devices that do not answer, or last ran, with a certificate issued since `rotation`."""
    runtime, min_expiry_s = client.runtime, rotation.started_at_s + CERTIFICATE_LIFETIME_DAYS * 86400

    async def is_lagging(endpoint: Endpoint) -> bool:
        try:
            health = await runtime.client.call_method(endpoint, GET_HEALTH, Empty())
        except DpsplitError:
            return True
        return health.certificate_expires_at_s < min_expiry_s

    endpoints = list_servers(runtime)
    results = await asyncio.gather(*map(is_lagging, endpoints))
    names = [f"{endpoint.role} {endpoint.name}" for endpoint, result in zip(endpoints, results, strict=True) if result]
    return names + [
        f"device {account.device_id}"
        for account in (await client.read_accounts()).values()
        if not account.is_revoked and account.certificate_expires_at_s < min_expiry_s
    ]
