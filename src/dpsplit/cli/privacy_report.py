"""`dpsplit privacy-report`."""

import itertools
import sys
import textwrap
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from dpsplit.cli.operator import build_operator_runtime, run_with_client
from dpsplit.cli.option_groups import add_option_groups
from dpsplit.cli.output import (
    JsonOption,
    format_epsilon,
    format_number,
    format_time,
    print_guarantees,
    print_json,
    print_table,
)
from dpsplit.common.errors import InvalidInputError

if TYPE_CHECKING:
    from dpsplit.transport.runtime import Runtime

_MAX_SHOWN_SUBJECT_COUNT = 3
_LINE_WIDTH = 100


@add_option_groups(runtime=build_operator_runtime)
def print_privacy_report(
    *,
    output_path: Annotated[
        Path | None, typer.Option("--output", help="Write a printable HTML report to this file.")
    ] = None,
    runtime: "Runtime",
    as_json: JsonOption = False,
) -> None:
    """Print what is claimed, the guarantee of each camera, the spend and the log of operator actions."""
    from dpsplit.monitoring.privacy_report import build_privacy_report

    if output_path and output_path.suffix.lower() not in ("", ".html", ".htm"):
        raise InvalidInputError(
            f"--output {output_path}: the report is HTML, so its name must end in .html; a browser prints it as PDF"
        )
    report, model = run_with_client(runtime, build_privacy_report)
    for warning in report["warnings"]:
        print(f"warning: {warning}", file=sys.stderr)
    if output_path:
        from dpsplit.common.files import write_file_atomically
        from dpsplit.detector.graphs import load_graphs
        from dpsplit.monitoring.privacy_page import render_privacy_page

        page = render_privacy_page(report, load_graphs(runtime.configuration.model.graph_directory), model)
        write_file_atomically(output_path, page.encode())
    if as_json:
        print_json(report)
    elif output_path:
        print(f"wrote {output_path}")
    else:
        _print_text(report)


def _print_text(report: dict[str, Any]) -> None:
    from dpsplit.monitoring import privacy_report

    print(f"Privacy report, {format_time(report['created_at_s'])}, model version {report['model_version']}")
    print(f"Cameras: {privacy_report.describe_camera_counts(report['camera_counts'])}")
    for kind, title in privacy_report.CLAIM_TITLES.items():
        _print_list(title.upper(), report["claims"][kind])
        if kind == "proved":
            print(f"\nThe worst of all cameras and the configured profile, {report['configured_profile']}:")
            print_guarantees(report["guarantees"])
    print("\nCAMERAS (each under its weakest settings so far, the worst first)")
    print_table(
        ["Camera", "Profile", "Frames/s", "Epsilon, one release", "Epsilon, 10 s"],
        (
            [
                camera["device_id"],
                *(group["profile"], f"{group['fps']:g}"),
                *(format_epsilon(group["frame_epsilon"]), format_epsilon(group["appearance_epsilon"])),
            ]
            for group in report["camera_groups"]
            for camera in group["cameras"]
        ),
    )
    _print_list("LIMITS", report["limits"])
    print("\nSPEND (of every camera that has ever run, revoked ones included)")
    print_table(
        ["Budget", "Largest epsilon spent", "Median share spent", "Largest share spent"],
        (
            [kind, format_epsilon(spend["epsilon"]), f"{spend['median_fraction']:.2%}", f"{spend['max_fraction']:.2%}"]
            for kind, spend in report["max_spend"].items()
        ),
    )
    if count := report["trained_version_count"]:
        print(
            f"{count:,} model versions hold device updates, each of at least {report['min_contributor_count']} devices"
        )
    if report["frozen_ledgers"]:
        _print_list("FROZEN SPEND OF EARLIER RELEASES", [privacy_report.FROZEN_NOTE])
        print_table(
            ["Camera", "Rho spent", "Rho budget", "Weakest profile"],
            (
                [
                    row["device_id"],
                    *map(format_number, (row["rho_spent"], row["rho_budget"])),
                    row["profile"] or "unrecorded",
                ]
                for row in report["frozen_ledgers"]
            ),
        )
    print("\nOPERATOR ACTIONS (--json lists every change)")
    print_table(
        ["Time", "Operator", "Action", "Reason", "Changes"],
        (
            [
                format_time(row["time_s"]),
                row["operator"],
                privacy_report.describe_action(row["action"]),
                row["reason"],
                _format_changes(row["changes"]),
            ]
            for row in report["actions"]
        ),
    )


def _print_list(title: str, items: Iterable[str]) -> None:
    print(f"\n{title}")
    for item in items:
        print(textwrap.fill(item, _LINE_WIDTH, initial_indent="- ", subsequent_indent="  "))


def _format_changes(changes: dict[str, dict[str, Any]]) -> str:
    from dpsplit.monitoring.privacy_report import describe_change

    descriptions = [
        f"{subject} ({details})" if (details := describe_change(fields)) else subject
        for subject, fields in itertools.islice(changes.items(), _MAX_SHOWN_SUBJECT_COUNT)
    ]
    omitted_count = len(changes) - len(descriptions)
    return ", ".join(descriptions) + (f" and {omitted_count:,} more" if omitted_count else "")
