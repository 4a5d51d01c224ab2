"""The command table, and the mapping from errors to exit statuses."""

import gc
import io
import os
import sys
from typing import Annotated

import typer
import typer.core

from dpsplit.cli import (
    api,
    audit,
    backup,
    budget,
    calibrate,
    camera,
    check,
    control_room,
    demo,
    deployment,
    enroll,
    epsilon,
    evaluate,
    feed,
    groups,
    labels,
    models,
    policy,
    positions,
    privacy_report,
    rotate,
    serve,
    simulate,
    status,
    store,
    templates,
    train,
)
from dpsplit.cli.adapter import CommandGroup
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.version import get_software_version

# Typer 0.20, which the benchmark extra needs, escapes brackets for Rich even in plain help.
typer.core.HAS_RICH = False

app = CommandGroup("Differentially private split object detection and federated training.")


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"dpsplit {get_software_version()}")
        raise typer.Exit


@app.callback()
def read_global_options(
    version: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    pass


app.command("demo")(demo.run_demo)
app.command("simulate")(simulate.simulate_scenario)
app.command("init")(deployment.create_deployment)
app.command("init-helper")(deployment.create_helper)
app.command("export-templates")(templates.export_templates)
app.command("up")(deployment.run_deployment)
app.add_typer(serve.app, name="serve")
app.command("status")(status.get_status)
app.command("devices")(control_room.list_devices)
app.command("counts")(control_room.print_counts)
app.add_typer(control_room.lines_app, name="lines")
app.add_typer(labels.app, name="labels")
app.add_typer(groups.app, name="groups")
app.add_typer(positions.app, name="positions")
app.command("acknowledge")(control_room.acknowledge_alerts)
app.command("sign-in")(control_room.create_sign_in_link)
app.add_typer(api.tokens_app, name="tokens")
app.add_typer(feed.app, name="feed")
app.add_typer(enroll.app, name="enroll")
app.command("revoke")(enroll.revoke_devices)
app.command("rotate")(rotate.rotate_keys)
app.add_typer(budget.app, name="budget")
app.add_typer(models.app, name="models")
app.command("privacy-report")(privacy_report.create_privacy_report)
app.add_typer(policy.offloading_app, name="offloading")
app.add_typer(policy.rounds_app, name="rounds")
app.add_typer(policy.fleet_app, name="fleet")
app.command("backup")(backup.create_backup)
app.command("restore")(backup.restore_store)
app.command("reconcile")(backup.reconcile_store)
app.command("reset-store")(backup.reset_member)
app.add_typer(store.app, name="store")
app.command("calibrate")(calibrate.calibrate_camera)
app.command("detect")(camera.detect_objects)
app.command("check")(check.check_recorded_run)
app.command("epsilon")(epsilon.convert_rho)
app.command("evaluate")(evaluate.evaluate_model)
app.command("audit")(audit.audit_model)
app.command("train")(train.train_model)
app.command("export-graphs")(train.export_model_graphs)


def _open_closed_streams() -> None:
    """A closed descriptor from 0 to 2 would go to the next file or socket, and libuv aborts when it closes that."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
        stream = os.fdopen(descriptor, "w" if descriptor else "r", errors="replace", closefd=False)
        setattr(sys, ("stdin", "stdout", "stderr")[descriptor], stream)
    os.close(descriptor)


def _buffer_output_streams() -> None:
    """With PYTHONUNBUFFERED, a stream drops the rest of a short write. A line buffer repeats the write."""
    for name in "stdout", "stderr":
        stream = getattr(sys, name)
        if isinstance(getattr(stream, "buffer", None), io.FileIO):
            buffer = io.BufferedWriter(io.FileIO(stream.fileno(), "w", closefd=False))
            setattr(sys, name, io.TextIOWrapper(buffer, stream.encoding, stream.errors, line_buffering=True))


def main() -> None:
    _open_closed_streams()
    _buffer_output_streams()
    try:
        app()
    except (DpsplitError, OSError) as error:
        print(f"error: {str(error) or type(error).__name__}", file=sys.stderr)
        sys.exit(2 if isinstance(error, InvalidInputError) else 1)
    except ModuleNotFoundError as error:  # deploy/device-requirements.txt omits the servers' dependencies
        sys.exit(f"error: this command needs the module {error.name}: run `pip install .` in a checkout")
    finally:
        gc.freeze()  # the interpreter's last collections would take a sixth of a short command's time
