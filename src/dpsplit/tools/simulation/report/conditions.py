"""The conditions' short titles, and each one's outcome in a report."""

from typing import Any, Literal, NamedTuple

from rich.table import Column, Table
from rich.text import Text

from dpsplit.tools.simulation.history import INELIGIBLE_REASONS

CONDITION_TITLES = {
    "P1": "No message holds canary pixels",
    "P2": "Nothing sent equals a clean value",
    "P3": "Noise has the declared distribution",
    "P4": "Noise is independent",
    "P5": "Sending does not depend on the frame",
    "P6": "Faces and plates cannot be recovered",
    "P7": "Only approved weights feed a release",
    "B1": "Acknowledged charges are durable",
    "B2": "Spend stays within every limit",
    "B3": "A release is charged before it leaves",
    "B4": "A retry resends the same payload",
    "B5": "A repeated request charges nothing",
    "B6": "Forfeited budget is bounded",
    "B7": "Nothing restores used budget",
    "B8": "Nothing is released after exhaustion",
    "B9": "Charges match the actual noise",
    "S1": "The store is linearizable",
    "M1": "A version lists 200 distinct devices",
    "M2": "Each update counts once",
    "M3": "Acknowledged versions are durable",
    "M4": "A version has one digest and one parent",
    "M5": "A device's versions never decrease",
    "M6": "One sum per round is unmasked",
    "M7": "The sum carries the declared noise",
    "M8": "A repeated aggregation is identical",
    "M9": "A release is decoded with its own version",
    "M10": "Every summed upload has a bounded norm",
    "D1": "Every frame has one result",
    "D2": "No late reply is delivered as offloaded",
    "D3": "An edge answers or refuses",
    "D4": "Results are labelled truthfully",
    "D5": "99% are offloaded on time outside faults",
    "F1": "A release enters the feed once",
    "F2": "Found crossings are stored once and kept",
    "L1": "Offloading recovers within 10 s",
    "L2": "Rounds commit, or abort explicitly",
    "L3": "Other districts keep 95% of their rate",
    "L4": "Retries, queues and storage are bounded",
    "L5": "One working edge is enough",
    "L6": "Offloading outlasts the control plane",
}

Status = Literal["passed", "violated", "met", "missed", "n/a"]
_STYLES: dict[Status, str] = {
    "passed": "green",
    "met": "green",
    "violated": "bold red",
    "missed": "yellow",
    "n/a": "dim",
}


class Outcome(NamedTuple):
    condition: str
    title: str
    status: Status
    evidence: str


def list_outcomes(report: dict[str, Any]) -> list[Outcome]:
    """A safety condition has passed or is violated. A metric, which depends on free CPU, is met or missed."""
    outcomes = []
    for condition, title in CONDITION_TITLES.items():
        status: Status = "n/a"
        evidence = "see dpsplit audit" if condition == "P6" else "nothing to measure"
        if violation_count := report["violation_counts"].get(condition):
            status, evidence = "violated", f"{violation_count:,} violations"
        elif metric := report["metrics"].get(condition):
            status, evidence = "met" if metric["is_met"] else "missed", metric["description"]
        elif condition in report["conditions_checked"]:
            status, evidence = "passed", f"{report['evidence_counts'][condition]:,} checks"
            if condition == "D2":
                evidence = f"{report['frames']['late']:,} late results"
        outcomes.append(Outcome(condition, title, status, evidence))
    return outcomes


def describe_verdict(report: dict[str, Any]) -> list[str]:
    """Return the run's result in sentences: one about safety, then one for each condition that did not hold."""
    outcomes = list_outcomes(report)
    passed_count, violated_count = ([each.status for each in outcomes].count(name) for name in ("passed", "violated"))
    if violated_count:
        sentences = [
            f"The run failed: it violated {violated_count} of {passed_count + violated_count} safety conditions."
        ]
    elif crashes := report.get("crashes"):
        sentences = [f"The run failed: {len(crashes)} of its processes crashed. No safety condition was violated."]
    elif report["lost_hosts"]:
        sentences = ["The run failed: without a lost host's history, M1, M2 and M7 cannot be checked in full."]
    else:
        sentences = [f"The run passed: it violated none of the {passed_count} safety conditions that it checked."]
    for address, device_count in report["lost_hosts"].items():
        sentences.append(f"The host {address} was lost, so no check or figure covers its {device_count:,} devices.")
    for status, label in (("violated", "Violated"), ("missed", "Missed goal")):
        failures = [outcome for outcome in outcomes if outcome.status == status]
        sentences += [f'{label} {each.condition}, "{each.title}": {each.evidence}.' for each in failures]
    if report["faults"] and "D5" in report["metrics"]:
        fraction = report["frames"]["offloaded"] / report["frames"]["eligible"]
        sentences.append(
            f"With the faults, {fraction:.2%} of all eligible frames were offloaded. "
            "D5 leaves out each fault and the 10 s after it."
        )
    if not any(outcome.status == "missed" for outcome in outcomes):
        return [*sentences, "It met every goal of availability that it measured."]
    skipped_count, local_reasons = report["frames"]["skipped"], report["local_reasons"]
    causes = [
        f"{count:,} {reason.replace('_', ' ')}"
        for reason, count in local_reasons.items()
        if count and reason not in INELIGIBLE_REASONS
    ]
    causes += [f"{skipped_count:,} skipped because this machine had no free core"] * bool(skipped_count)
    return [
        *sentences,
        f"Goals depend on free CPU. Eligible frames not offloaded, by cause: {', '.join(causes) or 'none'}.",
    ]


def build_promise_table(report: dict[str, Any]) -> Table:
    columns = (Column(title, no_wrap=title != "Evidence") for title in ("", "Promise", "Result", "Evidence"))
    table = Table(*columns, box=None, pad_edge=False)
    for outcome in list_outcomes(report):
        status = Text(outcome.status, _STYLES[outcome.status])
        table.add_row(outcome.condition, outcome.title, status, Text(outcome.evidence, "dim"))
    return table
