"""Adds feed services to an existing deployment."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import tomli_w

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import inherit_directory_owner
from dpsplit.configuration.deployment import append_table, get_configuration_file, load_configuration
from dpsplit.configuration.endpoints import LOOPBACK_HOST, FeedServiceEndpoint, get_partition, is_valid_host
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role, check_name
from dpsplit.protocol.partitions import (
    ALL_CAMERAS,
    Partition,
    find_missing_partition,
    parse_partition,
    select_outermost,
)
from dpsplit.transport.credentials import TRUST_FILE_NAME
from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority

DEFAULT_NAME = "feed"


def build_feed_service_table(name: str = DEFAULT_NAME, partition: str | None = None) -> dict[str, Any]:
    ports = generate_free_ports()
    table: dict[str, Any] = {"name": name, "port": next(ports), "page_port": next(ports)}
    return table | {"partition": partition} if partition else table


def parse_partitions(texts: Sequence[str], count: int | None) -> list[Partition]:
    """Return the partitions of `texts`, or all of `count`."""
    if texts and count is not None:
        raise InvalidInputError("pass either --partition or --partitions")
    try:
        if count is not None:
            return [Partition(index, count) for index in range(Partition(0, count).count)]
        return list(dict.fromkeys(map(parse_partition, texts)))
    except ValueError as error:
        raise InvalidInputError(str(error)) from error


def _build_tables(
    services: Sequence[FeedServiceEndpoint],
    name: str,
    partitions: Sequence[Partition],
    host: str | None,
    port: int | None,
) -> list[dict[str, Any]]:
    """Return the missing tables. Without `partitions`, each partition that answers clients gets a further replica."""
    current_partitions = select_outermost(map(get_partition, services))
    partitions = partitions or current_partitions or [ALL_CAMERAS]
    if not services and find_missing_partition(partitions):
        raise InvalidInputError(
            f"the first services must hold every camera, but lack {find_missing_partition(partitions)}"
        )
    if (host is None) != (port is None) or (host is not None and not is_valid_host(host)):
        raise InvalidInputError(f"--host and --port need each other and a valid address, got {host!r} and {port}")
    tables, existing_partitions = [], {service.name: get_partition(service) for service in services}
    for offset, partition in enumerate(partitions):
        if services and not any(item.contains(partition) for item in current_partitions):
            raise InvalidInputError(f"partition {partition} would join existing ones, which can only be split")
        is_whole = partition == ALL_CAMERAS
        service_name = check_name(name if is_whole else f"{name}-{partition.index}-of-{partition.count}")
        if existing_partitions.get(service_name, partition) != partition:
            raise InvalidInputError(f"{service_name} exists, with partition {existing_partitions[service_name]}")
        if service_name not in existing_partitions:
            table = build_feed_service_table(service_name, None if is_whole else str(partition))
            if port is not None and not 0 < port + offset < 2**16:
                raise InvalidInputError(f"--port must leave room for {len(partitions)} ports up to 65535, got {port}")
            tables.append(table if port is None else table | {"host": host, "port": port + offset})
    return tables


def add_feed_service(
    configuration_path: Path,
    name: str | None = None,
    partitions: Sequence[Partition] = (),
    *,
    host: str | None = None,
    port: int | None = None,
) -> list[Path]:
    """Create the tables of the services `name`, or of first ones, and all missing credentials. Return their paths."""
    path = get_configuration_file(configuration_path)
    configuration, created_paths, tables = load_configuration(path), [], []
    services = configuration.feed_services
    if not services or partitions or name not in (None, *(service.name for service in services)):
        tables = _build_tables(services, name or DEFAULT_NAME, partitions, host, port)
    if tables:
        if host is None and any(edge.host != LOOPBACK_HOST for edge in configuration.edges):
            raise InvalidInputError(
                f"{path}: the edges have their own hosts; pass --host and --port, "
                "or add a [[feed_services]] table with name, host and port"
            )
        append_table(path, "".join(f"\n[[feed_services]]\n{tomli_w.dumps(table)}" for table in tables))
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
