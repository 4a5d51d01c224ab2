"""`dpsplit privacy-report`."""

import datetime
import itertools
import textwrap
from pathlib import Path
from typing import Any

from dpsplit.cli import operator
from dpsplit.cli.budget import RegionSizeOption
from dpsplit.cli.operator import DEFAULT_OPERATOR, OperatorOption, format_epsilon, format_number
from dpsplit.cli.output import ConfigurationOption, JsonOption, print_json
from dpsplit.privacy.accounting import convert_cost_to_rho

_MAX_SHOWN_SUBJECT_COUNT = 3
_LINE_WIDTH = 100
_VERSION_LABELS = {"version": "version", "source_version": "weights of version", "first_version": "first version"}


def print_privacy_report(
    region_size: RegionSizeOption = None,
    configuration_path: ConfigurationOption = Path(),
    operator_name: OperatorOption = DEFAULT_OPERATOR,
    as_json: JsonOption = False,
) -> None:
    """Print the guarantee, its limits, the spend and the log of operator actions."""
    from dpsplit.cluster.privacy_report import build_privacy_report

    runtime = operator.build_operator_runtime(configuration_path, operator_name)
    report = operator.run_with_client(runtime, lambda client: build_privacy_report(client, region_size))
    if as_json:
        print_json(report)
        return
    fleet = report["fleet"]
    print(
        f"Privacy report, {_format_time(report['created_at_s'])}\n"
        f"Profile {report['profile']}, {report['fps']:g} frames/s, model version {report['model_version']}\n\nGUARANTEE"
    )
    operator.print_guarantees(report["guarantees"], report["delta"])
    print("\nLIMITS")
    for limit in report["limits"]:
        print(textwrap.fill(limit, _LINE_WIDTH, initial_indent="- ", subsequent_indent="  "))
    print(f"\nSPEND\n{fleet['device_count']:,} active devices, {fleet['revoked_count']:,} revoked")
    operator.print_table(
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
    operator.print_table(
        ["Time", "Operator", "Action", "Reason", "Changes"],
        (
            [
                _format_time(row["time_s"]),
                row["operator"],
                row["action"],
                row["reason"],
                _format_changes(row["changes"]),
            ]
            for row in report["actions"]
        ),
    )


def _format_time(time_s: float) -> str:
    return f"{datetime.datetime.fromtimestamp(time_s, datetime.UTC):%Y-%m-%d %H:%M:%S} UTC"


def _format_changes(changes: dict[str, dict[str, Any]]) -> str:
    descriptions = []
    for subject, fields in itertools.islice(changes.items(), _MAX_SHOWN_SUBJECT_COUNT):
        details = [
            f"{name.removesuffix('_budget')} rho {format_number(convert_cost_to_rho(cost))}"
            for name, cost in fields.items()
            if name.endswith("_budget")
        ]
        details += [f"{label} {fields[name]}" for name, label in _VERSION_LABELS.items() if fields.get(name)]
        descriptions.append(f"{subject} ({', '.join(details)})" if details else subject)
    omitted_count = len(changes) - len(descriptions)
    return ", ".join(descriptions) + (f" and {omitted_count:,} more" if omitted_count else "")
