"""Creates a deployment's directory: its configuration file, authority, approval key, credentials and empty store."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pydantic
import tomli_w

from dpsplit.administration.statement_publisher import write_initial_addresses
from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import create_private_directory, lock_directory, write_file_atomically
from dpsplit.configuration.deployment import CONFIGURATION_FILE_NAME, Configuration, load_configuration
from dpsplit.configuration.privacy import FleetSettings
from dpsplit.configuration.rounds import RoundSettings
from dpsplit.configuration.settings import describe_validation_error
from dpsplit.detector.model import load_model
from dpsplit.detector.spec import list_duplicate_classes
from dpsplit.launcher.feed_setup import build_feed_service_table
from dpsplit.launcher.local_configuration import build_local_table, parse_table
from dpsplit.launcher.staged_configuration import StagedConfiguration
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, PROFILE_EPSILONS
from dpsplit.protocol.identity import Role
from dpsplit.store.server import initialize_store
from dpsplit.trust.approval_key import (
    APPROVAL_DIRECTORY_NAME,
    choose_approval_key,
    format_approval_table,
    format_public_key,
    save_approval_key,
)
from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority
from dpsplit.trust.helper_keys import HelperKeys, initialize_helper, write_helper_certificate

OPERATOR_NAME = "operator"
MONITOR_NAME = "monitor"

_FILE_COMMENT = """\
# A dpsplit deployment. Every machine holds a copy of this file, and a device obeys only its own.
# Relative paths start at this file's directory. docs/configuration.md describes every key.
"""
_PROFILE_CAPS = ", ".join(f"{name} is {epsilon}" for name, epsilon in PROFILE_EPSILONS.items())
_TABLE_COMMENTS = {
    "privacy": f"The cap on epsilon per frame: {_PROFILE_CAPS}.",
    "fleet": "Enrolment derives each device's lifetime budget from these values.",
    "rounds": "Training rounds need 200 devices, and are off until another party's [aggregation_helper] is added.",
    "store": "Holds every budget and model version. sqlite has one member, etcd has three.",
    "accountants": "Charge budgets. Any replica serves any device.",
    "coordinators": "Run rounds and serve model versions. One leads, and the others stand by.",
    "aggregation_helper": "Unmasks one sum per round. Another party operates it.",
    "edges": "One per district. Each finishes detection for its district's devices.",
    "feed_services": "Each stores counts and the state of every camera. `dpsplit up` serves the page on page_port.",
}


def build_deployment_table(
    *,
    edge_count: int = 1,
    store_kind: str = "sqlite",
    profile: str | None = None,
    model_path: Path | None = None,
    is_detection_only: bool = False,
    worker_count: int = 1,
) -> dict[str, Any]:
    """Return the table of a deployment on this machine, with the settings that an operator changes spelled out."""
    table = {
        "privacy": {"profile": profile or DEFAULT_PROFILE_NAME},
        "fleet": FleetSettings().model_dump(exclude_none=True),
        "rounds": {"enabled": False} if is_detection_only else {"interval_s": RoundSettings().interval_s},
    }
    if model_path is not None:
        if names := list_duplicate_classes(load_model(model_path).class_names):
            raise InvalidInputError(
                f"{model_path}: several classes are named {', '.join(names)}; train it again, which merges them"
            )
        table["model"] = {"path": str(model_path.resolve())}
    accountant_count = 2 if store_kind == "etcd" else 1
    table |= build_local_table(
        edge_count=edge_count, accountant_count=accountant_count, store_kind=store_kind, worker_count=worker_count
    )
    del table["aggregation_helper"]
    return table | {"feed_services": [build_feed_service_table()]}


def format_configuration(table: dict[str, Any]) -> str:
    """Return `table` as TOML, with a comment above each top-level table."""
    is_table = {key: isinstance(value, dict | list | tuple) for key, value in table.items()}
    sections = [_FILE_COMMENT, tomli_w.dumps({key: table[key] for key in table if not is_table[key]})]
    for key in filter(is_table.get, table):
        comment = f"# {_TABLE_COMMENTS[key]}\n" if key in _TABLE_COMMENTS else ""
        # tomli_w may write an array of tables inline, which would nest it in the preceding table.
        if isinstance(table[key], dict):
            sections.append(comment + tomli_w.dumps({key: table[key]}))
        else:
            entries = (tomli_w.dumps({key: entry}).replace(f"[{key}]", f"[[{key}]]", 1) for entry in table[key])
            sections.append(comment + "\n".join(entries))
    return "\n".join(sections)


def initialize_deployment(
    directory: Path,
    table: dict[str, Any],
    *,
    file_content: bytes | None = None,
    copies_model: bool = False,
    get_key_directory: Callable[[str], Path] | None = None,
) -> Configuration:
    """Create the deployment of `table` in `directory`, and return its configuration. Nothing is overwritten.

    The configuration file gets `file_content`, by default `table` with comments. It appears last, so a directory
    that has one is complete, and an interrupted call can be repeated. With `copies_model`, `model.path` names a copy,
    which no later training overwrites. If `table` names no approval key, `get_key_directory` takes the new public key.
    Without it, the key is in `directory`, which suits only a temporary deployment.
    """
    try:
        configuration = parse_table(table, directory)
    except pydantic.ValidationError as error:
        raise InvalidInputError(describe_validation_error(error)) from error
    configuration_path, authority_directory = directory / CONFIGURATION_FILE_NAME, directory / AUTHORITY_DIRECTORY_NAME
    new_directories = (
        authority_directory,
        configuration.credentials_directory,
        configuration.data_directory / Role.STORE,
    )
    staged = StagedConfiguration(configuration_path, new_directories)
    get_key_directory = get_key_directory or (lambda _: directory / APPROVAL_DIRECTORY_NAME)
    model = load_model(configuration.model.path) if copies_model and configuration.model.path else None
    if model:
        model_path = directory.resolve() / f"model-{model.digest.hex()[:12]}.safetensors"
        table = table | {"model": table["model"] | {"path": str(model_path)}}
    file_content = file_content or format_configuration(table).encode()
    staged.check_paths()
    key = None if configuration.approval else choose_approval_key(get_key_directory, staged.read_public_key())
    create_private_directory(directory)
    with lock_directory(directory, "another `dpsplit init`"):
        staged.check_paths()
        staged.write_content(file_content + (format_approval_table(key).encode() if key else b""))
        try:
            staged.create_directories()
            if key:
                save_approval_key(key, get_key_directory(format_public_key(key)))
            _create_credentials_and_store(configuration, Authority.create(authority_directory))
            if model:
                write_file_atomically(model_path, model.content)
        except BaseException:
            with contextlib.suppress(OSError):
                staged.delete_leftovers()
            raise
        staged.commit_content()
    return load_configuration(configuration_path)


def _create_credentials_and_store(configuration: Configuration, authority: Authority) -> None:
    for role, name in ((Role.OPERATOR, OPERATOR_NAME), (Role.MONITOR, MONITOR_NAME)):
        authority.issue_credentials(configuration.get_credentials_directory(role, name), role, name)
    for role in set(Role) - {Role.AGGREGATION_HELPER}:
        for endpoint in configuration.get_endpoints(role):
            credentials_directory = configuration.get_credentials_directory(role, endpoint.name)
            authority.issue_credentials(credentials_directory, role, endpoint.name, [endpoint.host])
    write_helper_certificate(authority, configuration)
    write_initial_addresses(configuration, OPERATOR_NAME)
    for member in configuration.store.members:
        initialize_store(configuration, member.name)


def initialize_synthetic_deployment(directory: Path, table: dict[str, Any]) -> Configuration:
    """Create a deployment together with its helper. It can unmask any update, so its cameras must be synthetic."""
    keys = HelperKeys()
    helper_table = table["aggregation_helper"] | {"public_keys": keys.format_public_keys()}
    configuration = initialize_deployment(directory, table | {"aggregation_helper": helper_table})
    initialize_helper(directory, helper_table["name"], keys)
    return configuration
