"""`dpsplit serve`."""

import logging
import sys
from typing import Annotated

import typer

from dpsplit.cli import api, camera, control_room, serve_cameras
from dpsplit.cli.adapter import CommandGroup
from dpsplit.cli.operator import ConfigurationGroup, ServerNameOption
from dpsplit.common.events import Event, Ready

app = CommandGroup("Run one server or one device until SIGTERM. It logs to stderr.")


def serve_role(context: typer.Context, configuration: ConfigurationGroup, name: ServerNameOption = None) -> None:
    from dpsplit.launcher.device_runtime import resolve_name
    from dpsplit.launcher.roles import configure_logging, run_server, run_until_terminated
    from dpsplit.protocol.identity import Role
    from dpsplit.transport.runtime import Runtime

    role = Role(str(context.info_name).replace("-", "_"))
    names = [item.name for item in configuration.get_endpoints(role)]
    local_names = [item for item in names if configuration.get_credentials_directory(role, item).is_dir()]
    if role is Role.FEED and name is None and len(local_names) > 1:
        from dpsplit.launcher.service_group import run_service_group

        configure_logging(role)
        run_until_terminated(run_service_group([sys.executable, "-m", "dpsplit", *sys.argv[1:]], local_names))
        return
    endpoint = configuration.get_endpoint(role, resolve_name(configuration, role, name))
    logger = logging.getLogger(__name__)

    def log_readiness(event: Event) -> None:
        if isinstance(event, Ready):
            logger.info("%s is ready on %s:%d", role, endpoint.bind_host, endpoint.bind_port)

    configure_logging(endpoint.name)
    run_until_terminated(run_server(Runtime(configuration, role, endpoint.name, on_event=log_readiness)))
    logger.info("%s has stopped", role)


def serve_broker(
    configuration: ConfigurationGroup,
    listen_host: Annotated[str | None, typer.Option(help="The address to bind. [default: feed.host]")] = None,
) -> None:
    """Run Mosquitto as the MQTT broker, and refuse revoked keys."""
    from dpsplit.counts.broker.service import run_broker
    from dpsplit.launcher.roles import configure_logging, run_until_terminated
    from dpsplit.protocol.identity import Role
    from dpsplit.transport.runtime import Runtime
    from dpsplit.trust.certificate_requests import BROKER_NAME

    runtime = Runtime(configuration, Role.MONITOR, BROKER_NAME)

    async def serve_clients() -> None:
        try:
            await run_broker(runtime, listen_host)
        finally:
            await runtime.client.close()

    configure_logging(BROKER_NAME)
    run_until_terminated(serve_clients())


for _role_name, _description in {
    "store": "Hold budgets and model versions: the SQLite store, or one supervised etcd member.",
    "accountant": "Charge budgets, and sign grants and receipts.",
    "coordinator": "Run training rounds, and serve model versions.",
    "aggregation-helper": "Unmask one noised sum per round.",
    "edge": "Finish detection for one district.",
    "feed": "Store counts, and the state and alerts of the cameras. It runs each service whose credentials are here.",
}.items():
    app.command(_role_name, help=_description)(serve_role)
app.command("aggregation_helper", hidden=True)(serve_role)
app.command("device")(camera.serve_device)
app.command("cameras")(serve_cameras.serve_cameras)
app.command("broker")(serve_broker)
app.command("api")(api.serve_api)
app.command("page")(control_room.serve_page)
