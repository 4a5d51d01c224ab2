"""`dpsplit serve`."""

import logging

import typer

from dpsplit.cli import camera, control_room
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
    endpoint = configuration.get_endpoint(role, resolve_name(configuration, role, name))
    logger = logging.getLogger(__name__)

    def log_readiness(event: Event) -> None:
        if isinstance(event, Ready):
            logger.info("%s is ready on %s:%d", role, endpoint.bind_host, endpoint.bind_port)

    configure_logging(endpoint.name)
    run_until_terminated(run_server(Runtime(configuration, role, endpoint.name, on_event=log_readiness)))
    logger.info("%s has stopped", role)


for _role_name, _description in {
    "store": "Hold budgets and model versions: the SQLite store, or one supervised etcd member.",
    "accountant": "Charge budgets, and sign grants and receipts.",
    "coordinator": "Run training rounds, and serve model versions.",
    "aggregation-helper": "Unmask one noised sum per round.",
    "edge": "Finish detection for one district.",
    "feed": "Store counts, and the state and alerts of every camera.",
}.items():
    app.command(_role_name, help=_description)(serve_role)
app.command("aggregation_helper", hidden=True)(serve_role)
app.command("device")(camera.serve_device)
app.command("page")(control_room.serve_page)
