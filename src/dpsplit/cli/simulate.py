"""`dpsplit simulate`."""

import contextlib
import os
from pathlib import Path
from typing import Annotated

import typer

from dpsplit.cli.output import JsonOption, print_json, stdout_console
from dpsplit.common.errors import InvalidInputError

SECRET_VARIABLE = "DPSPLIT_SIMULATION_SECRET"
_MIN_SECRET_LENGTH = 16

OutputDirectoryOption = Annotated[
    Path, typer.Option("--output-dir", help="Receives report.json, report.html, history/ and logs/.")
]


def simulate_scenario(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario file in TOML.")],
    output_directory: OutputDirectoryOption,
    fault_seed: Annotated[
        int | None, typer.Option("--random-faults", metavar="SEED", help="Add a random fault schedule.")
    ] = None,
    data_directory: Annotated[
        Path | None, typer.Option("--data-dir", help="Holds the processes' disks. Default: the output directory.")
    ] = None,
    hosts: Annotated[
        str | None, typer.Option(help=f"Run across these comma-separated addresses. Each needs {SECRET_VARIABLE}.")
    ] = None,
    host_index: Annotated[int, typer.Option(help="This host's position in --hosts.")] = 0,
    roles: Annotated[
        str, typer.Option("--placement", help="Host indexes by role, as in store=1-3,edge=4-5+8. Default: all hosts.")
    ] = "",
    ports: Annotated[str, typer.Option(help="The range of ports to listen on, with --hosts.")] = "10000-15999",
    listen_host: Annotated[str | None, typer.Option(help="The address to bind. Default: this host's.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Run a cluster and a fleet through a scenario's faults, and check every promise against the history."""
    from dpsplit.tools.simulation.placement import Placement
    from dpsplit.tools.simulation.random_schedule import add_random_faults
    from dpsplit.tools.simulation.scenario import load_scenario

    scenario = load_scenario(scenario_path)
    if fault_seed is not None:
        scenario = add_random_faults(scenario, fault_seed)
    if hosts is None and (host_index or roles or listen_host):
        raise InvalidInputError("--host-index, --placement and --listen-host need --hosts")
    placement = Placement() if hosts is None else Placement.parse_options(hosts, host_index, roles, ports, listen_host)
    secret = os.environ.get(SECRET_VARIABLE, "")
    if len(placement.addresses) > 1 and len(secret) < _MIN_SECRET_LENGTH:
        raise InvalidInputError(
            f"--hosts needs the variable {SECRET_VARIABLE}, with the same {_MIN_SECRET_LENGTH} or more characters on "
            "every host"
        )

    from dpsplit.cli.simulation_display import ConsoleDisplay, print_report
    from dpsplit.tools.simulation.layout import Layout
    from dpsplit.tools.simulation.runner import run_simulation

    layout = Layout(output_directory, data_directory)
    with contextlib.closing(ConsoleDisplay(scenario)) as display:
        report = run_simulation(scenario, layout, display, placement, secret)
    if report is not None:
        print_report(report, output_directory, as_json=as_json)
    elif as_json:
        print_json({"host_index": host_index, "report_host": placement.addresses[0]})
    else:
        stdout_console.print(f"This host's share is complete. The report is written on {placement.addresses[0]}.")
