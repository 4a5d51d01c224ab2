"""Adds a feed service to an existing deployment."""

from pathlib import Path
from typing import Any

import tomli_w

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import inherit_directory_owner
from dpsplit.configuration.deployment import append_table, get_configuration_file, load_configuration
from dpsplit.configuration.endpoints import LOOPBACK_HOST
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.pki.authority import AUTHORITY_DIRECTORY_NAME, Authority
from dpsplit.pki.enrollment import check_name
from dpsplit.protocol.identity import Role
from dpsplit.transport.credentials import TRUST_FILE_NAME

DEFAULT_NAME = "feed"


def build_feed_service_table(name: str = DEFAULT_NAME) -> dict[str, Any]:
    ports = generate_free_ports()
    return {"name": name, "port": next(ports), "page_port": next(ports)}


def add_feed_service(configuration_path: Path, name: str | None = None) -> list[Path]:
    """Create the table of the service `name`, or of a first one, and all missing credentials. Return their paths."""
    path = get_configuration_file(configuration_path)
    configuration, created_paths = load_configuration(path), []
    names = [endpoint.name for endpoint in configuration.feed_services]
    if (name := check_name(name or next(iter(names), DEFAULT_NAME))) not in names:
        if any(edge.host != LOOPBACK_HOST for edge in configuration.edges):
            raise InvalidInputError(
                f"{path}: the edges have their own hosts; add a [[feed_services]] table with name, host and port"
            )
        append_table(path, f"\n[[feed_services]]\n{tomli_w.dumps(build_feed_service_table(name))}")
        configuration = load_configuration(path)
        created_paths.append(path)
    for endpoint in configuration.feed_services:
        directory = configuration.get_credentials_directory(Role.FEED, endpoint.name)
        if not (directory / TRUST_FILE_NAME).exists():
            authority = Authority(path.parent / AUTHORITY_DIRECTORY_NAME)
            authority.issue_credentials(directory, Role.FEED, endpoint.name, [endpoint.host])
            for created_path in (directory.parent, directory, *directory.iterdir()):
                inherit_directory_owner(created_path)
            created_paths.append(directory)
    return created_paths
