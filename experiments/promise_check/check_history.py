"""Checks a run of record_history.py without the product's checker. Usage: check_history.py OUTPUT_DIRECTORY"""

import sys
from pathlib import Path

from check_budgets import check_accounts, check_releases, check_runs, check_stops
from check_counts import check_counts
from check_results import check_results
from check_rounds import check_rounds
from history import History, load_records


def check_history(history):
    for kind in ("exited", "device_ended"):
        for _, name, _, cause in history.records[kind]:
            history.check_item("crash", "revoked" in str(cause), name, cause)
    releases = check_releases(history)
    check_runs(history)
    check_accounts(history, releases)
    check_stops(history, releases)
    check_rounds(history, releases)
    check_results(history)
    check_counts(history)


def print_summary(history):
    delays_s = sorted(row[-1] for row in history.records["wake_delay"])
    print(f"the recorder woke {1000 * delays_s[len(delays_s) * 99 // 100]:.0f} ms late at p99")
    print(f"{len(history.faults)} faults, {history.check_counts.total():,} checks:", dict(history.check_counts))
    for condition, details in history.violations.items():
        examples = (str(detail)[:400] for detail in details[:: len(details) // 12 + 1])
        print(f"VIOLATED {condition}, {len(details)} times:", *examples, sep="\n  ")


if __name__ == "__main__":
    directory = Path(sys.argv[1])
    history = History(directory, load_records(directory))
    check_history(history)
    print_summary(history)
    sys.exit(bool(history.violations))
