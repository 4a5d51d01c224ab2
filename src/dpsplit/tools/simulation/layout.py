"""The files of a simulation on one host, and the row of each process in the fault table."""

from pathlib import Path

from dpsplit.configuration.deployment import Configuration
from dpsplit.launcher.roles import SERVER_ROLES
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.fleet import Fleet

HISTORY_DIRECTORY_NAME = "history"

ProcessKey = tuple[Role, str]


class Layout:
    """`output_directory` holds the observer's records, and `deployment_directory` the processes' disks."""

    def __init__(self, output_directory: Path, data_directory: Path | None = None) -> None:
        self.output_directory = output_directory.resolve()
        self.data_directory = (data_directory or output_directory).resolve()
        self.deployment_directory = self.data_directory / "deployment"
        self.snapshot_directory = self.deployment_directory / "snapshots"
        self.history_directory = self.output_directory / HISTORY_DIRECTORY_NAME
        self.log_directory = self.output_directory / "logs"
        self.scenario_path = self.output_directory / "scenario.json"
        self.state_path = self.output_directory / "host-state.json"
        self.table_path = self.output_directory / "fault-table"


def assign_rows(configuration: Configuration, fleet: Fleet) -> dict[ProcessKey, int]:
    keys = [(role, endpoint.name) for role in SERVER_ROLES for endpoint in configuration.get_endpoints(role)]
    keys += [(Role.DEVICE, process.name) for process in fleet.processes]
    return {key: row for row, key in enumerate(keys)}
