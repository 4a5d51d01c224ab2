"""Warns of operators' and monitors' certificates from this machine's files. A server knows only its recent callers'."""

import contextlib
from pathlib import Path

from dpsplit.protocol.identity import Identity, Role
from dpsplit.transport.credentials import describe_expiry
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, read_expiry_times_s
from dpsplit.trust.revocation import read_local_expiry_times_s


def list_expiry_warnings(runtime: Runtime, deployment_directory: Path) -> list[str]:
    """Of each name's keys that are not revoked, the one with the latest certificate counts."""
    expiry_times_s: dict[Identity, int] = {}
    with contextlib.suppress(OSError):  # the directories may belong to another user
        expiry_times_s |= read_expiry_times_s(deployment_directory / AUTHORITY_DIRECTORY_NAME)
    with contextlib.suppress(OSError):
        expiry_times_s |= read_local_expiry_times_s(runtime.configuration)
    latest_times_s = {
        f"{identity.role} {identity.name}": time_s
        for identity, time_s in sorted(expiry_times_s.items(), key=lambda item: item[1])
        if identity.role in (Role.OPERATOR, Role.MONITOR) and not runtime.fleet.is_revoked(identity)
    }
    now_s = runtime.get_wall_time_s()
    return [f"{name}: {text}" for name, time_s in latest_times_s.items() if (text := describe_expiry(time_s, now_s))]
