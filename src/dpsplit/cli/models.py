"""`dpsplit models`: the registry of committed versions."""

import asyncio
import dataclasses
import functools
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from dpsplit.cli.adapter import CommandGroup, OptionGroup
from dpsplit.cli.model_options import load_detector
from dpsplit.cli.operator import (
    ConfigurationOption,
    OperatorRuntime,
    ReasonOption,
    run_calls,
    run_with_client,
)
from dpsplit.cli.output import (
    JsonOption,
    Result,
    format_table,
    format_time,
    print_note,
)
from dpsplit.common.errors import DpsplitError, InvalidInputError, NotFoundError
from dpsplit.tools.approval import DEFAULT_MAX_LOSS, DEFAULT_MAX_NORM

if TYPE_CHECKING:
    from dpsplit.administration.operator_client import OperatorClient
    from dpsplit.detector.model import Model
    from dpsplit.protocol.messages import ModelVersion
    from dpsplit.rounds.clients.registry_client import RegistryClient
    from dpsplit.tools.approval.approver import Verdict
    from dpsplit.tools.approval.inspection import Inspector

app = CommandGroup("List, export, import, approve and roll back model versions.")

MAX_VERSION = 10**12
_PACKAGED_MODEL_NAME = "packaged"
ResultT = TypeVar("ResultT")


_MaxLossOption = Annotated[float, typer.Option(min=0, max=1, help="The most AP50 that a class may lose.")]
VersionArgument = Annotated[int | None, typer.Argument(min=1, max=MAX_VERSION, help="[default: the latest]")]


def _find_key_directory(
    key_directory: Annotated[
        Path | None, typer.Option(help="The approval key's directory. [default: the one that `init` has created]")
    ] = None,
    configuration_path: ConfigurationOption = Path(),
) -> Path:
    from dpsplit.configuration.deployment import get_deployment_directory, load_configuration
    from dpsplit.trust.approval_key import find_key_directory, load_approval_key

    if key_directory:
        load_approval_key(key_directory)
        return key_directory
    return find_key_directory(load_configuration(configuration_path), get_deployment_directory(configuration_path))


KeyDirectoryGroup = Annotated[Path, OptionGroup(_find_key_directory)]


@dataclasses.dataclass
class _ApprovalOptions:
    key_directory: KeyDirectoryGroup
    runtime: OperatorRuntime
    data: Annotated[
        Path | None, typer.Option(help="Labelled clips for the accuracy: a YOLO data.yaml or a COCO .json.")
    ] = None
    video: Annotated[list[Path] | None, typer.Option(help="Footage for the attacks on faces and plates.")] = None
    max_loss: _MaxLossOption = DEFAULT_MAX_LOSS
    skip_class: Annotated[
        list[str] | None, typer.Option(help="A class that the model may lack, or that the clips need not label.")
    ] = None

    @functools.cached_property
    def inspector(self) -> "Inspector":
        from dpsplit.detector.datasets.dataset import load_dataset
        from dpsplit.detector.graphs import load_graphs
        from dpsplit.tools.approval.inspection import Inspector

        graphs = load_graphs(self.runtime.configuration.model.graph_directory)
        dataset = load_dataset(self.data) if self.data else None
        return Inspector(
            graphs,
            dataset=dataset,
            video_paths=self.video or [],
            max_loss=self.max_loss,
            skipped_classes=self.skip_class or [],
        )


ApprovalGroup = Annotated[_ApprovalOptions, OptionGroup(_ApprovalOptions)]


def _run_with_registry(
    runtime: OperatorRuntime, operation: Callable[["RegistryClient"], Awaitable[ResultT]], reason: str = ""
) -> ResultT:
    from dpsplit.protocol.account_messages import check_reason
    from dpsplit.rounds.clients.registry_client import RegistryClient

    check_reason(reason)
    try:
        return run_with_client(runtime, lambda _: operation(RegistryClient(runtime)))
    except NotFoundError as error:
        raise InvalidInputError(f"{error}; see `dpsplit models list`") from error


def _describe_version(statement: "ModelVersion") -> dict[str, Any]:
    return {
        "version": statement.version,
        "digest": statement.digest.hex(),
        "parent_version": statement.parent_version,
        "origin": statement.origin,
        "round_number": statement.round_number or None,
        "contributor_count": statement.contributor_count,
    }


@app.command("list")
def list_versions(runtime: OperatorRuntime) -> Result:
    """List every committed version, and the one that cameras detect with."""
    versions = _run_with_registry(runtime, lambda registry: registry.list_versions())
    serving = _run_with_registry(runtime, lambda registry: registry.get_serving_version())
    rows: list[dict[str, Any]] = [
        _describe_version(statement)
        | {
            "source_version": summary.source_version or None,
            "committed_at_s": summary.committed_at_s,
            "has_weights": summary.has_content,
            "is_verified": summary.is_verified,
            "is_serving": statement.version == serving.version,
        }
        for statement, summary in versions
    ]
    header = ["Version", "Committed", "Origin", "Devices", "Digest", "Weights", "State"]
    return Result({"versions": rows}, format_table(header, map(_format_row, rows)))


def _format_row(row: dict[str, Any]) -> list[object]:
    origins = {"round": f"round {row['round_number']}", "rollback": f"rollback to {row['source_version']}"}
    return [
        row["version"],
        format_time(row["committed_at_s"]),
        origins.get(row["origin"], row["origin"]),
        row["contributor_count"],
        row["digest"][:12],
        "kept" if row["has_weights"] else "deleted",
        "no valid signature" if not row["is_verified"] else "serving" if row["is_serving"] else "",
    ]


@app.command("export")
def export_version(
    runtime: OperatorRuntime,
    output_path: Annotated[Path, typer.Option("--output", dir_okay=False, help="The model file to write.")],
    version: VersionArgument = None,
    manifest_path: Annotated[
        Path | None, typer.Option("--manifest", dir_okay=False, help="Also write the contributors, as CSV.")
    ] = None,
) -> Result:
    """Write the weights of a version to a file."""
    from dpsplit.common.files import write_file_atomically

    for path in filter(None, (output_path, manifest_path)):
        if not path.parent.is_dir():
            raise InvalidInputError(f"{path}: the directory {path.parent} does not exist")

    async def write_files(registry: "RegistryClient") -> "ModelVersion":
        versions = await registry.list_versions(version or (await registry.get_status()).latest_version, page_count=1)
        if not versions or (version and versions[0][0].version != version):
            raise NotFoundError(f"the registry has no version {version}")
        statement, summary = versions[0]
        if not summary.is_verified:
            print_note(f"warning: version {statement.version} has no valid signature of a coordinator")
        content = await registry.get_content(statement)
        if manifest_path:
            contributions = (await registry.get_manifest(statement)).contributions
            lines = [f"{item.device_id},{item.upload_digest.hex()}\n" for item in contributions]
            write_file_atomically(manifest_path, "".join(["device_id,upload_digest\n", *lines]).encode())
        write_file_atomically(output_path, content)
        return statement

    statement = _run_with_registry(runtime, write_files)
    return Result(_describe_version(statement), f"wrote version {statement.version} to {output_path}")


@app.command("import")
def import_model(
    model_path: Annotated[
        Path, typer.Argument(metavar="MODEL", help="A model file, such as `dpsplit train` writes, or `packaged`.")
    ],
    options: ApprovalGroup,
    reason: ReasonOption = "",
) -> Result:
    """Measure a model, commit it as a base model, and approve it if the key is here. A round in progress aborts."""
    is_packaged = str(model_path) == _PACKAGED_MODEL_NAME and not model_path.exists()
    _, model = load_detector(None if is_packaged else model_path, options.runtime.configuration.model.graph_directory)
    return _commit_model(options, model, str(model_path), reason, content=model.content)


@app.command("rollback")
def roll_back_model(
    version: Annotated[int, typer.Argument(min=1, max=MAX_VERSION)], options: ApprovalGroup, reason: ReasonOption = ""
) -> Result:
    """Commit the weights and the manifest of VERSION again, as `import` does. A round in progress aborts."""
    from dpsplit.detector.model import parse_model

    async def fetch_content(registry: "RegistryClient") -> bytes:
        return await registry.get_content(await registry.get_version(version))

    model = parse_model(_run_with_registry(options.runtime, fetch_content, reason))
    return _commit_model(options, model, f"the weights of version {version}", reason, source_version=version)


def _commit_model(options: _ApprovalOptions, model: "Model", name: str, reason: str, **source: Any) -> Result:
    from dpsplit.administration.change_log import append_change
    from dpsplit.administration.model_changes import log_model_change
    from dpsplit.tools.approval.approver import (
        Approver,
        find_untrusted_change,
        list_measured_faults,
        list_references,
        read_state,
    )
    from dpsplit.trust.approval_key import KEY_FILE_NAME

    runtime = options.runtime
    has_key = (options.key_directory / KEY_FILE_NAME).exists()
    approver = Approver(runtime, options.key_directory, reason) if has_key else None
    own_model = model if "content" in source else None  # The weights of a rollback come from a server.
    if (
        approver
        and not own_model
        and (cause := find_untrusted_change(model, read_state(options.key_directory), runtime.configuration))
    ):
        raise DpsplitError(f"refused {name}: {cause}; if you trust them, export them and import that file")
    references = _run_with_registry(runtime, lambda _: list_references(runtime, options.key_directory), reason)
    if (approver or references != [model]) and (faults := list_measured_faults(model, references, options.inspector)):
        raise DpsplitError(f"refused {name}: {'; '.join(faults)}")
    append_change(runtime, {}, sent_model=(model.digest, ascii(name)))
    statement = _run_with_registry(runtime, lambda registry: registry.commit_model(reason=reason, **source), reason)
    try:
        if approver:
            approval = approver.approve_version(statement.version, options.inspector, expected_model=own_model)
            if (verdict := _run_with_registry(runtime, lambda _: approval)).faults:
                raise DpsplitError(verdict.describe_outcome())
    finally:
        run_with_client(runtime, lambda client: log_model_change(client, statement.version))
    serving = _run_with_registry(runtime, lambda registry: registry.get_serving_version())
    state = "it serves" if serving.version >= statement.version else "it serves after `dpsplit models approve`"
    text = f"committed {name} as version {statement.version}; {state}"
    return Result(_describe_version(statement), text, _describe_group_versions(runtime))


def _describe_group_versions(runtime: OperatorRuntime) -> str | None:
    if versions := ", ".join(map(str, sorted(runtime.fleet.groups.models))):
        return f"note: groups have the versions {versions} until `dpsplit groups remove --version`, unless withdrawn"
    return None


@app.command("approve")
def approve_version(
    options: ApprovalGroup,
    version: VersionArgument = None,
    model_path: Annotated[
        Path | None, typer.Option("--model", help="Your own file of a version with new base weights.")
    ] = None,
    watch: Annotated[
        bool, typer.Option("--watch", help="Keep running, and sign each version that only rounds have changed.")
    ] = False,
    max_norm: Annotated[
        float, typer.Option(min=0, help="With --watch, the furthest from the last model that a person approved.")
    ] = DEFAULT_MAX_NORM,
    withdraws_earlier: Annotated[
        bool, typer.Option("--withdraw-earlier", help="Stop every camera from releasing under an earlier approval.")
    ] = False,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """Measure a version's accuracy and what it reveals of faces and plates, and sign it unless it is worse."""
    from msgspec.structs import replace

    from dpsplit.administration.model_changes import log_serving_version
    from dpsplit.administration.operator_client import open_operator_client
    from dpsplit.detector.model import load_model
    from dpsplit.protocol.account_messages import check_reason
    from dpsplit.tools.approval.approver import Approver
    from dpsplit.transport.rpc_client import generate_backoff_delays

    if watch and (version or model_path or withdraws_earlier):
        raise InvalidInputError("--watch follows the latest version, without VERSION, --model or --withdraw-earlier")
    runtime, model = options.runtime, load_model(model_path) if model_path else None
    approver, inspector = Approver(runtime, options.key_directory, reason), options.inspector

    async def log_approval(client: "OperatorClient", verdict: "Verdict") -> None:
        """Write the approver's log entry again, since a restore repeats the approval that precedes a lost entry."""
        assert verdict.action is not None
        await log_serving_version(client)
        if withdraws_earlier:
            action = replace(verdict.action, changes={"approval": {"min_serial": verdict.serial}})
            await client.change_statement(action, min_approval_serial=verdict.serial)
        else:
            await client.log_action(verdict.action)

    async def log_unattended_approval(verdict: "Verdict") -> None:
        """Each attempt checks the store anew, since it may have been restored. Nothing else is signed meanwhile."""
        for delay_s in generate_backoff_delays():
            try:
                async with open_operator_client(runtime) as client:
                    await log_approval(client, verdict)
                return
            except DpsplitError as error:
                print_note(f"waiting to log approval {verdict.serial}: {error}")
                await asyncio.sleep(delay_s)

    async def watch_versions() -> None:
        previous_message = ""
        async for outcome in approver.watch_versions(inspector, max_norm):
            if not isinstance(outcome, DpsplitError):
                if outcome.serial:
                    await log_unattended_approval(outcome)
                _describe_verdict(outcome).print_output(as_json=as_json)
            elif str(outcome) != previous_message:
                print_note(f"waiting: {outcome}")
            previous_message = str(outcome)

    if watch:
        print_note(f"signing changes in the trainable basis, up to a norm of {max_norm:g}")
        check_reason(reason)
        run_calls(runtime, watch_versions())  # It waits for a store that is down.
    try:
        verdict = _run_with_registry(
            runtime,
            lambda _: approver.approve_version(
                version or 0, inspector, expected_model=model, withdraws_earlier=withdraws_earlier
            ),
            reason,
        )
        _describe_verdict(verdict)._replace(note=_describe_group_versions(runtime)).print_output(as_json=as_json)
        if verdict.faults:
            raise typer.Exit(1)
    except (DpsplitError, typer.Exit):
        if withdraws_earlier:
            print_note("no approval was withdrawn; stop any `approve --watch` before you repeat this command")
        raise
    run_with_client(runtime, lambda client: log_approval(client, verdict))


def _describe_verdict(verdict: "Verdict") -> Result:
    rows = verdict.list_metrics()
    metrics = {name: {"reference": expected, "candidate": actual} for name, expected, actual in rows}
    content = {
        "version": verdict.version,
        "serial": verdict.serial or None,
        "faults": verdict.faults,
        "metrics": metrics,
    }
    cells = ([name, *("" if value is None else f"{value:.3f}" for value in values)] for name, *values in rows)
    table = format_table(["Metric", "Reference", f"Version {verdict.version}"], cells) if rows else ()
    return Result(content, [*table, verdict.describe_outcome()])


@app.command("create-key")
def create_key(
    configuration_path: ConfigurationOption = Path(),
    key_directory: Annotated[
        Path | None, typer.Option(help="Create it here, and only print its table. [default: as for `init`]")
    ] = None,
) -> None:
    """Create an approval key, for a deployment of an earlier release or for a data protection officer."""
    from dpsplit.configuration.deployment import append_table, get_configuration_file, load_configuration
    from dpsplit.trust.approval_key import (
        APPROVAL_DIRECTORY_NAME,
        KEY_FILE_NAME,
        create_approval_key,
        create_user_approval_key,
        format_approval_table,
        load_approval_key,
    )

    if key_directory:
        table = format_approval_table(create_approval_key(key_directory))
        instruction = "Put this table into"
    else:
        path = get_configuration_file(configuration_path)
        if load_configuration(path).approval:
            raise InvalidInputError(f"{path} has an approval.public_key; to replace it, use --key-directory")
        key_directory = path.parent / APPROVAL_DIRECTORY_NAME
        if (key_directory / KEY_FILE_NAME).exists():  # of an earlier upgrade
            key = load_approval_key(key_directory)
        else:
            key, key_directory = create_user_approval_key(path.parent)
        table = format_approval_table(key)
        append_table(path, table)
        instruction = f"This table was added to {path}. On other hosts, copy it into"
    print(table.strip())
    print_note(
        f"the key is in {key_directory}; keep it off the servers. {instruction} the dpsplit.toml "
        "of every camera, edge and coordinator, and restart them"
    )
