"""`dpsplit privacy-report`."""

import itertools
import sys
import textwrap
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from dpsplit.cli.operator import (
    RegionSizeOption,
    build_operator_runtime,
    run_with_client,
)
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
    region_size: RegionSizeOption = None,
    runtime: "Runtime",
    as_json: JsonOption = False,
) -> None:
    """Print the guarantee of the worst camera and of each, its limits, the spend and the log of operator actions."""
    from dpsplit.monitoring.privacy_report import build_privacy_report

    report, model = run_with_client(runtime, lambda client: build_privacy_report(client, region_size))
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

    fleet = report["fleet"]
    print(f"Privacy report, {format_time(report['created_at_s'])}, model version {report['model_version']}")
    print(f"\nGUARANTEE (the worst of all cameras and the configured profile, {report['configured_profile']})")
    print_guarantees(report["guarantees"])
    print("\nCAMERAS (each under its weakest settings so far, the worst first)")
    print_table(
        ["Camera", "Profile", "Frames/s", "Epsilon, one frame", "Epsilon, 10 s"],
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
    print("\nLIMITS")
    for limit in report["limits"]:
        print(textwrap.fill(limit, _LINE_WIDTH, initial_indent="- ", subsequent_indent="  "))
    print(f"\nSPEND\n{fleet['device_count']:,} active devices, {fleet['revoked_count']:,} revoked")
    print_table(
        ["Budget", "Largest rho", "Its epsilon", "Median share spent", "Exhausted devices"],
        (
            [
                kind,
                format_number(spend["rho"]),
                format_epsilon(spend["epsilon"]),
                f"{fleet[kind]['median_spent_fraction']:.2%}",
                fleet[kind]["exhausted_count"],
            ]
            for kind, spend in report["max_spend"].items()
        ),
    )
    if count := report["trained_version_count"]:
        print(
            f"{count:,} model versions hold device updates, each of at least {report['min_contributor_count']} devices"
        )
    print("\nOPERATOR ACTIONS (--json lists every change)")
    print_table(
        ["Time", "Operator", "Action", "Reason", "Changes"],
        (
            [
                format_time(row["time_s"]),
                row["operator"],
                row["action"],
                row["reason"],
                _format_changes(row["changes"]),
            ]
            for row in report["actions"]
        ),
    )


def _format_changes(changes: dict[str, dict[str, Any]]) -> str:
    from dpsplit.monitoring.privacy_report import describe_change

    descriptions = [
        f"{subject} ({details})" if (details := describe_change(fields)) else subject
        for subject, fields in itertools.islice(changes.items(), _MAX_SHOWN_SUBJECT_COUNT)
    ]
    omitted_count = len(changes) - len(descriptions)
    return ", ".join(descriptions) + (f" and {omitted_count:,} more" if omitted_count else "")
