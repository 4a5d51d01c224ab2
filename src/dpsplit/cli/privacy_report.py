"""`dpsplit privacy-report`."""

import contextlib
import itertools
import os
import textwrap
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Annotated, Any

import typer

from dpsplit.cli.operator import ConfigurationOption, OperatorRuntime, run_with_client
from dpsplit.cli.output import Result, format_guarantees, format_number, format_table, format_time, print_note
from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.accounting import format_epsilon

_MAX_SHOWN_SUBJECT_COUNT = 3
_LINE_WIDTH = 100


def create_privacy_report(
    runtime: OperatorRuntime,
    output_path: Annotated[
        Path | None, typer.Option("--output", dir_okay=False, help="Write a printable HTML report to this file.")
    ] = None,
    audit_paths: Annotated[
        list[Path] | None,
        typer.Option(
            "--audit", help="Include this output of `dpsplit audit --json` for the serving model. Repeatable."
        ),
    ] = None,
    configuration_path: ConfigurationOption = Path(),
) -> Result:
    """Print what is claimed, the audits' rates, each camera's guarantee and masks, the spend and the log."""
    from dpsplit.monitoring.audit_records import read_audit_file
    from dpsplit.monitoring.privacy_report import build_privacy_report

    if output_path and output_path.suffix.lower() not in ("", ".html", ".htm"):
        raise InvalidInputError(
            f"--output {output_path}: the report is HTML, so its name must end in .html; a browser prints it as PDF"
        )
    audits = list(map(read_audit_file, audit_paths or ()))
    report, model = run_with_client(runtime, lambda client: build_privacy_report(client, audits))
    report["warnings"] += _list_approval_key_warnings(configuration_path)
    for warning in report["warnings"]:
        print_note(f"warning: {warning}")
    if output_path:
        from dpsplit.common.files import write_file_atomically
        from dpsplit.detector.graphs import load_graphs
        from dpsplit.monitoring.privacy_page import render_privacy_page

        page = render_privacy_page(report, load_graphs(runtime.configuration.model.graph_directory), model)
        write_file_atomically(output_path, page.encode())
    return Result(report, f"wrote {output_path}" if output_path else _format_report(report))


def _list_approval_key_warnings(configuration_path: Path) -> list[str]:
    from dpsplit.configuration.deployment import get_deployment_directory, load_configuration
    from dpsplit.protocol.identity import Role
    from dpsplit.trust.approval_key import APPROVAL_DIRECTORY_NAME, KEY_FILE_NAME, get_user_key_directory

    configuration = load_configuration(configuration_path)
    has_server = any(
        os.path.exists(configuration.get_data_directory(role, endpoint.name))  # noqa: PTH110 (it may be unreadable)
        for role in Role
        for endpoint in configuration.get_endpoints(role)
    )
    if has_server and configuration.approval:
        directory = get_user_key_directory(configuration.approval.public_key)
        if os.path.exists(directory / KEY_FILE_NAME):  # noqa: PTH110
            return [
                "The approval key is on a machine that also holds a server's data, so a server that runs as the same "
                f"user can approve models. Move {directory} to the machine of whoever approves models."
            ]
    # A directory that belongs to another user is assumed to hold the key.
    with contextlib.suppress(PermissionError):
        if not (get_deployment_directory(configuration_path) / APPROVAL_DIRECTORY_NAME / KEY_FILE_NAME).exists():
            return []
    return [
        "The approval key is still in the deployment's directory, so a server that runs from there can approve models. "
        f"Move {APPROVAL_DIRECTORY_NAME}/ to the machine of whoever approves models."
    ]


def _format_report(report: dict[str, Any]) -> Iterator[str]:
    from dpsplit.monitoring import camera_guarantees, privacy_report

    yield f"Privacy report, {format_time(report['created_at_s'])}, model version {report['model_version']}"
    yield f"Cameras: {privacy_report.describe_camera_counts(report['camera_counts'])}"
    for kind, title in privacy_report.CLAIM_TITLES.items():
        yield from _format_list(title.upper(), report["claims"][kind])
        if kind == "proved":
            yield f"\nThe worst of all cameras and the configured profile, {report['configured_profile']}:"
            yield from format_guarantees(report["guarantees"])
        elif kind == "measured":
            yield from _format_audits(report["audits"])

    yield "\nCAMERAS (each under its weakest settings so far, the worst first)"
    rows = []
    for group in report["camera_groups"]:
        epsilons = [format_epsilon(group["frame_epsilon"]), format_epsilon(group["appearance_epsilon"])]
        settings = [group["profile"], f"{group['fps']:g}", *epsilons]
        rows += [[item["device_id"], *settings, camera_guarantees.describe_masks(item)] for item in group["cameras"]]
    rows += [[device_id, "none reported", "-", "-", "-", "-"] for device_id in report["cameras_without_settings"]]
    yield from format_table(["Camera", "Profile", "Frames/s", "Epsilon, one release", "Epsilon, 10 s", "Masks"], rows)
    yield textwrap.fill(privacy_report.describe_mask_counts(report["mask_counts"]), _LINE_WIDTH)
    yield from _format_list("LIMITS", report["limits"])

    yield "\nSPEND (of every camera that has ever run, revoked ones included)"
    rows = [
        [kind, format_epsilon(spend["epsilon"]), f"{spend['median_fraction']:.2%}", f"{spend['max_fraction']:.2%}"]
        for kind, spend in report["max_spend"].items()
    ]
    yield from format_table(["Budget", "Largest epsilon spent", "Median share spent", "Largest share spent"], rows)
    if count := report["trained_version_count"]:
        min_count = report["min_contributor_count"]
        yield f"{count:,} model versions hold device updates, each of at least {min_count} devices"
    if rows := [
        [row["device_id"], *map(format_number, (row["rho_spent"], row["rho_budget"])), row["profile"] or "unrecorded"]
        for row in report["frozen_ledgers"]
    ]:
        yield from _format_list("FROZEN SPEND OF EARLIER RELEASES", [privacy_report.FROZEN_NOTE])
        yield from format_table(["Camera", "Rho spent", "Rho budget", "Weakest profile"], rows)

    yield "\nOPERATOR ACTIONS (--json lists every change)"
    rows = []
    for row in report["actions"]:
        action, changes = privacy_report.describe_action(row["action"]), _format_changes(row["changes"])
        rows.append([format_time(row["time_s"]), row["operator"], action, row["reason"], changes])
    yield from format_table(["Time", "Operator", "Action", "Reason", "Changes"], rows)


def _format_audits(audits: list[dict[str, Any]]) -> Iterator[str]:
    from dpsplit.monitoring import audit_records, privacy_report

    for audit in audits:
        yield f"\n{privacy_report.describe_audit(audit)}:"
        for measurement in audit["measurements"]:
            yield textwrap.fill(measurement["description"], _LINE_WIDTH)
            yield from format_table(audit_records.RATE_COLUMNS, map(audit_records.format_rate, measurement["rates"]))
        if not audit["measurements"]:
            yield textwrap.fill(privacy_report.UNAUDITED_NOTE, _LINE_WIDTH)


def _format_list(title: str, items: Iterable[str]) -> list[str]:
    lines = (textwrap.fill(item, _LINE_WIDTH, initial_indent="- ", subsequent_indent="  ") for item in items)
    return [f"\n{title}", *lines]


def _format_changes(changes: dict[str, dict[str, Any]]) -> str:
    from dpsplit.monitoring.privacy_report import describe_change

    descriptions = [
        f"{subject} ({details})" if (details := describe_change(fields)) else subject
        for subject, fields in itertools.islice(changes.items(), _MAX_SHOWN_SUBJECT_COUNT)
    ]
    omitted_count = len(changes) - len(descriptions)
    return ", ".join(descriptions) + (f" and {omitted_count:,} more" if omitted_count else "")
