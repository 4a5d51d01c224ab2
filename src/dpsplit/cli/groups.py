"""`dpsplit groups`: settings for the cameras with a label."""

from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from dpsplit.cli.adapter import CommandGroup
from dpsplit.cli.labels import LabelOption
from dpsplit.cli.models import MAX_VERSION, ApprovalGroup, KeyDirectoryGroup
from dpsplit.cli.operator import DevicesArgument, OperatorRuntime, ReasonOption, run_with_client
from dpsplit.cli.output import Result, format_number, format_table, format_time
from dpsplit.common.errors import InvalidInputError, NotFoundError

if TYPE_CHECKING:
    from dpsplit.administration.group_changes import GroupEditor
    from dpsplit.administration.operator_client import OperatorClient
    from dpsplit.protocol.groups import Rule
    from dpsplit.transport.runtime import Runtime

app = CommandGroup("Give the cameras with a label a home edge, a pause or a model version.")

_COMPARISON_COLUMNS = (
    *("Cameras", "Counted", "Class", "Observed hours", "Per hour", "Per hour before"),
    *("Flagged", "Flagged before", "Flags"),
)
ResultT = TypeVar("ResultT")


def _run_with_editor(
    runtime: "Runtime", operation: Callable[["GroupEditor"], Awaitable[ResultT]], reason: str = ""
) -> ResultT:
    from dpsplit.administration.group_changes import GroupEditor
    from dpsplit.protocol.account_messages import check_reason

    async def run_operation(client: "OperatorClient") -> ResultT:
        editor = GroupEditor(client, reason)
        await editor.read_state()
        return await operation(editor)

    check_reason(reason)
    try:
        return run_with_client(runtime, run_operation)
    except NotFoundError as error:
        raise InvalidInputError(f"{error}; see `dpsplit models list`") from error


@app.command("set")
def set_group(
    options: ApprovalGroup,
    conditions: LabelOption = None,
    home_edge: Annotated[str | None, typer.Option("--edge", help="Make this edge their home.")] = None,
    is_paused: Annotated[bool, typer.Option("--pause", help="Stop their offloading and their counts.")] = False,
    version: Annotated[
        int | None, typer.Option(min=1, max=MAX_VERSION, help="Keep them on this version, which is approved for them.")
    ] = None,
    model_path: Annotated[
        Path | None,
        typer.Option("--model", help="Import this file as their version. With --version, your own file of that one."),
    ] = None,
    percent: Annotated[
        float | None, typer.Option(help="Give the version to only this share of them, or without --label of the fleet.")
    ] = None,
    reason: ReasonOption = "",
) -> Result:
    """Set a home edge, a pause or a version. Running cameras follow within seconds."""
    import numpy as np

    from dpsplit.administration.group_changes import build_selector
    from dpsplit.detector.model import load_model
    from dpsplit.protocol.groups import Rule, SettingKind
    from dpsplit.protocol.identity import Role
    from dpsplit.tools.approval.group_versions import GroupVersions, VersionRequest

    runtime = options.runtime
    selector = build_selector(conditions or [])
    has_version = bool(version or model_path)
    has_label_setting = home_edge is not None or is_paused
    if has_version == has_label_setting:
        raise InvalidInputError("give --edge or --pause, or else --version or --model")
    if percent is not None and not (has_version and 0 < percent <= 100):
        raise InvalidInputError(f"--percent is above 0 and at most 100, with --version or --model, got {percent:g}")
    if not selector and percent is None:
        raise InvalidInputError("give --label KEY=VALUE; only a version with --percent can do without")
    request = VersionRequest(selector, version, load_model(model_path) if model_path else None, percent or 100.0)

    async def set_rules(editor: "GroupEditor") -> None:
        editor.labels.check_selector(selector)
        if has_version:
            versions = GroupVersions(editor, options.key_directory, reason)
            await versions.set_version(request, lambda: options.inspector)
            return
        edge_names = [edge.name for edge in runtime.fleet.get_endpoints(Role.EDGE)]
        if home_edge is not None and home_edge not in edge_names:
            raise InvalidInputError(f"--edge {home_edge!r} is no edge; the edges are {', '.join(edge_names)}")
        now_s = runtime.get_wall_time_s()
        rules = [Rule(selector, SettingKind.EDGE, now_s, home_edge)] if home_edge else []
        rules += [Rule(selector, SettingKind.PAUSE, now_s)] if is_paused else []
        await editor.set_rules(dict.fromkeys(rules, np.zeros(0, np.uint64)))

    _run_with_editor(runtime, set_rules, reason)
    return _describe_rules(runtime)


@app.command("remove")
def remove_group(
    runtime: OperatorRuntime,
    key_directory: KeyDirectoryGroup,
    conditions: LabelOption = None,
    has_edge: Annotated[bool, typer.Option("--edge", help="Return them to the edge that their boards name.")] = False,
    has_pause: Annotated[bool, typer.Option("--pause", help="Resume their offloading.")] = False,
    has_version: Annotated[bool, typer.Option("--version", help="Return them to the serving weights.")] = False,
    reason: ReasonOption = "",
) -> Result:
    """Remove settings of the group with exactly these labels. Serving weights that are earlier get a new number."""
    from dpsplit.administration.group_changes import build_selector, describe_selector
    from dpsplit.protocol.groups import SettingKind
    from dpsplit.tools.approval.group_versions import GroupVersions

    selector = build_selector(conditions or [])
    choices = {SettingKind.EDGE: has_edge, SettingKind.PAUSE: has_pause, SettingKind.VERSION: has_version}
    if not any(choices.values()):
        raise InvalidInputError("give the settings to remove: --edge, --pause or --version")

    async def remove_rules(editor: "GroupEditor") -> None:
        rules = []
        for kind in filter(choices.__getitem__, SettingKind):
            rule = editor.find_rule(selector, kind)
            if rule is None:
                raise InvalidInputError(
                    f"the group of {describe_selector(selector)} has no --{kind}; see `dpsplit groups list`"
                )
            if rule.model:
                await GroupVersions(editor, key_directory, reason).raise_serving_version(rule.model)
            rules.append(rule)
        await editor.remove_rules(rules)

    _run_with_editor(runtime, remove_rules, reason)
    return _describe_rules(runtime)


@app.command("list")
def list_groups(runtime: OperatorRuntime, device_ids: DevicesArgument = None) -> Result:
    """List every setting with its number of cameras, or the settings that apply to the named cameras."""

    async def check_state(editor: "GroupEditor") -> bool:
        await editor.client.check_enrolled(device_ids or ())
        return editor.is_outdated()

    is_outdated = _run_with_editor(runtime, check_state)
    result = _describe_devices(runtime, device_ids) if device_ids else _describe_rules(runtime)
    note = "the labels have changed since these settings were signed; repeat the `dpsplit labels import`"
    return result._replace(note=note, has_failed=True) if is_outdated else result


def _describe_devices(runtime: "Runtime", device_ids: list[str]) -> Result:
    rows = []
    for device_id in device_ids:
        settings = runtime.fleet.groups.find_settings(device_id)
        version = runtime.fleet.find_pinned_version(device_id, 0)
        rows.append((device_id, settings.home_edge or None, settings.is_paused, version or None))
    devices = [dict(zip(("device_id", "home_edge", "is_paused", "version"), row, strict=True)) for row in rows]
    cells = ((device_id, edge, "yes" if is_paused else "no", version) for device_id, edge, is_paused, version in rows)
    return Result({"devices": devices}, format_table(["Device", "Home edge", "Paused", "Version"], cells))


def _describe_rules(runtime: "Runtime") -> Result:
    from dpsplit.administration.group_changes import describe_selector, describe_setting

    fleet = runtime.fleet
    settings = []
    rows = []
    for rule, keys in fleet.groups.list_members().items():
        is_withdrawn = bool(rule.model and fleet.groups.serials[rule.model.version] < fleet.min_approval_serial)
        settings.append(_describe_rule(rule) | {"camera_count": len(keys), "is_withdrawn": is_withdrawn})
        setting = describe_setting(rule) + " (withdrawn)" * is_withdrawn
        rows.append([describe_selector(rule.selector), setting, f"{len(keys):,}", format_time(rule.set_at_s)])
    table = format_table(["Labels", "Setting", "Cameras", "Since"], rows)
    return Result({"settings": settings}, table if rows else "no group has a setting")


def _describe_rule(rule: "Rule") -> dict[str, Any]:
    return {
        "labels": dict(rule.selector),
        "kind": rule.kind,
        "home_edge": rule.home_edge or None,
        "version": rule.model and rule.model.version,
        "percent": rule.percent,
        "set_at_s": rule.set_at_s,
    }


@app.command("compare")
def compare_groups(runtime: OperatorRuntime) -> Result:
    """Print the counts, flags and alerts of each group's version, beside those of the group's other cameras."""
    import msgspec

    from dpsplit.counts.queries.group_comparison import compare_cohorts, count_loaded_cameras
    from dpsplit.protocol.groups import compute_device_key

    async def compare_rules(editor: "GroupEditor") -> dict["Rule", dict[str, Any]]:
        comparisons = {}
        all_ids = await editor.list_devices(()) if editor.table.models else []
        for rule, keys in editor.table.list_members().items():
            if rule.model:
                member_keys = set(keys.tolist())
                member_ids = [name for name in all_ids if compute_device_key(name) in member_keys]
                selected_ids = await editor.list_devices(rule.selector) if rule.selector else all_ids
                other_ids = [name for name in selected_ids if not editor.table.find_settings(name).version]
                if not other_ids:
                    other_ids = [name for name in all_ids if not editor.table.find_settings(name).version]
                cohorts = {f"version {rule.model.version}": member_ids, "others": other_ids}
                comparisons[rule] = _describe_rule(rule) | {
                    "loaded_count": await count_loaded_cameras(runtime, member_ids, rule.model.version),
                    "cohorts": msgspec.to_builtins(await compare_cohorts(runtime, cohorts, rule.set_at_s)),
                }
        return comparisons

    comparisons = _run_with_editor(runtime, compare_rules)
    lines = [line for rule, item in comparisons.items() for line in _format_comparison(rule, item)]
    return Result({"comparisons": list(comparisons.values())}, lines or "no group has a version")


def _format_comparison(rule: "Rule", comparison: dict[str, Any]) -> Iterator[str]:
    from dpsplit.administration.group_changes import describe_selector, describe_setting

    def format_fraction(fraction: float | None) -> str | None:
        return None if fraction is None else f"{fraction:.1%}"

    yield (
        f"{describe_selector(rule.selector)}: {describe_setting(rule)} since {format_time(rule.set_at_s)}; "
        f"cameras that have released with it: {comparison['loaded_count']:,}"
    )
    rows = []
    for cohort in comparison["cohorts"]:
        alerts = ", ".join(f"{kind} {count:,}" for kind, count in cohort["alert_counts"].items())
        yield f"{cohort['name']}: cameras: {cohort['camera_count']:,}; alerts: {alerts or 'none'}"
        for item in cohort["counts"]:
            rates = item["observed_s"] / 3600, item["rate_per_hour"], item["earlier_rate_per_hour"]
            fractions = item["flagged_fraction"], item["earlier_flagged_fraction"]
            names = cohort["name"], "tracks" if item["kind"] == "track" else "crossings", item["class_name"]
            flags = " ".join(item["flags"]) or None
            rows.append([*names, *map(format_number, rates), *map(format_fraction, fractions), flags])
    yield from format_table(_COMPARISON_COLUMNS, sorted(rows, key=lambda row: (str(row[1]), str(row[2]))))
    yield ""
