"""`dpsplit demo`."""

import contextlib
from pathlib import Path

from dpsplit.cli.output import JsonOption
from dpsplit.cli.simulate import OutputDirectoryOption


def run_demo(output_directory: OutputDirectoryOption = Path("dpsplit-demo"), as_json: JsonOption = False) -> None:
    """Run a small fleet, sized to this machine, through training rounds and three failures."""
    import psutil

    from dpsplit.cli.simulation_display import ConsoleDisplay, print_report
    from dpsplit.common.parallel import count_cores
    from dpsplit.tools.simulation.demo import build_demo_scenario
    from dpsplit.tools.simulation.layout import Layout
    from dpsplit.tools.simulation.placement import Placement
    from dpsplit.tools.simulation.runner import run_simulation

    scenario = build_demo_scenario(core_count=count_cores(), memory_bytes=psutil.virtual_memory().available)
    with contextlib.closing(ConsoleDisplay(scenario)) as display:
        display.print_message(
            f"{scenario.fleet.device_count} devices for {scenario.duration_s:g} s: "
            "an edge dies, an accountant fails over, and 30% of a district drops out"
        )
        report = run_simulation(scenario, Layout(output_directory), display, Placement())
    assert report is not None
    print_report(report, output_directory, as_json=as_json)
