"""Gives one real camera its runtime: in a configured deployment, or in a temporary cluster on this machine."""

import contextlib
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

from dpsplit.common.errors import InvalidInputError
from dpsplit.configuration.deployment import Configuration, load_configuration
from dpsplit.device.camera.warp_secret import derive_warp_secret, load_temporary_warp_secret
from dpsplit.protocol.identity import Role
from dpsplit.transport.runtime import Runtime

EMBEDDED_DEVICE_ID = "camera"


class DeviceRuntime(NamedTuple):
    runtime: Runtime
    warp_secret: bytes


def resolve_name(configuration: Configuration, role: Role, name: str | None) -> str:
    """Return `name`, or else the one holder of `role` whose credentials are on this machine."""
    if name is not None:
        return name
    directory = configuration.credentials_directory / role
    names = sorted(path.name for path in directory.glob("*/"))
    if len(names) != 1:
        examples = ", ".join(names[:5]) + (", ..." if len(names) > 5 else "")
        option = "--name (device_id in Python)" if role is Role.DEVICE else "--name"
        hint = f"select one of {examples} with {option}" if names else "docs/deployment.md says how to issue them"
        raise InvalidInputError(f"{directory} holds the credentials of {len(names)} names; {hint}")
    return names[0]


@contextlib.asynccontextmanager
async def open_device_runtime(
    configuration_path: Path | None,
    device_id: str | None,
    *,
    profile: str | None = None,
    model_path: Path | None = None,
    fps: float | None = None,
) -> AsyncIterator[DeviceRuntime]:
    """Without a configuration, run a detection-only cluster on loopback, whose ledger is deleted after the block.

    Its budget is planned for `fps`, so that a camera below `fleet.fps` spends as much per second as any other.
    """
    if configuration_path is not None:
        if profile or model_path:
            raise InvalidInputError(
                f"{configuration_path} sets the profile and the model; an option cannot change them"
            )
        configuration = load_configuration(configuration_path)
        runtime = Runtime(configuration, Role.DEVICE, resolve_name(configuration, Role.DEVICE, device_id))
        yield DeviceRuntime(runtime, derive_warp_secret(runtime.credentials.key_path))
        return
    # A configured device never imports the servers.
    from dpsplit.accountant.budget_options import BudgetOptions
    from dpsplit.launcher.initialization import OPERATOR_NAME, build_deployment_table, initialize_deployment
    from dpsplit.launcher.processes import run_servers
    from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority
    from dpsplit.trust.enrollment import enroll_local_devices

    device_id, warp_secret = device_id or EMBEDDED_DEVICE_ID, load_temporary_warp_secret()
    with tempfile.TemporaryDirectory(prefix="dpsplit-") as directory_name:
        directory = Path(directory_name)
        table = build_deployment_table(profile=profile, model_path=model_path, is_detection_only=True, worker_count=1)
        configuration = initialize_deployment(directory, table)
        options = BudgetOptions(fps=fps if fps and 0 < fps < configuration.fleet.fps else None)
        plan = options.build_plan(configuration.privacy, configuration.fleet)
        async with run_servers(directory):
            operator = Runtime(configuration, Role.OPERATOR, OPERATOR_NAME)
            authority = Authority(directory / AUTHORITY_DIRECTORY_NAME)
            await enroll_local_devices(operator, authority, {device_id: plan})
            yield DeviceRuntime(Runtime(configuration, Role.DEVICE, device_id), warp_secret)
