"""Shows that the checks can fail.

inject_defects.py source DIRECTORY   changes a copy of src/dpsplit, with which record_history.py can then run
inject_defects.py record DIRECTORY   edits a run of `mixed` in memory, and requires each edit to violate its condition
"""

import contextlib
import copy
import io
import sys
from pathlib import Path

from check_budgets import check_accounts, check_releases, check_runs, check_stops
from check_counts import check_counts
from check_results import check_results
from check_rounds import check_rounds
from history import History, load_records

# The file, the correct text and its replacement.
SOURCE_DEFECTS = (
    ("common/sqlite_files.py", "synchronous = FULL", "synchronous = OFF"),
    ("counts/reporting/report_log.py", "synchronous = FULL", "synchronous = OFF"),
    ("counts/reporting/report_log.py", "synchronous = NORMAL", "synchronous = OFF"),
    ("accountant/server.py", "is_leased=ledger.is_leased(account, request) and", "is_leased=False and"),
    ("accountant/ledger.py", "    if is_leased(account, request):", "    if False:"),
    ("rounds/coordinator/collector.py", "self._masked_sum + noise", "self._masked_sum + noise // 2"),
    (
        "device/link/replay_link.py",
        "releases=releases.tobytes())",
        "releases=releases.tobytes(), payloads=bytes(2) + segment.payloads[2:])",
    ),
    ("protocol/datagrams.py", "DEADLINE_MS = 150", "DEADLINE_MS = 200"),
    ("edge/worker_pool.py", "GroupState(settings.is_paused,", "GroupState(False,"),
)


def change_source(directory):
    for name, correct_text, defective_text in SOURCE_DEFECTS:
        text = (directory / name).read_text()
        if correct_text not in text:
            raise ValueError(f"{name} lacks {correct_text!r}")
        (directory / name).write_text(text.replace(correct_text, defective_text))


def replace_last_value(history, kind, edit_value, index=-1):
    rows = history.records[kind] = list(history.records[kind])
    value = copy.deepcopy(rows[index][-1])
    edit_value(value)
    rows[index] = (*rows[index][:-1], value)


def edit_transmission(history, **fields):
    item = next(item for item in history.transmissions if item.is_replay)
    history.transmissions = [*history.transmissions, item._replace(**fields)]


def edit_unflagged_row(history, **fields):
    def edit_rows(rows):
        next(row for row in rows if row["count"] and row["observed_s"] == 60 and not row["flagged_s"]).update(fields)

    replace_last_value(history, "api_rows", edit_rows)


def invent_observed_time(history):
    replace_last_value(history, "api_rows", lambda rows: rows[0].update(observed_s=60, count=0))


def delay_lines(history):
    history.records["line"] = [(row[0] + 0.04, *row[1:]) for row in history.records["line"]]


def remove_line(history):
    rows = history.records["line"]
    index = next(index for index, row in enumerate(rows) if row[1] == "real-0" and row[0] > history.start_s)
    history.records["line"] = rows[:index] + rows[index + 1 :]


def copy_run(history):
    rows = history.records["release_created"]
    time_s, name, _, event = rows[len(rows) // 2]
    history.records["release_created"] = [*rows, (time_s, name, "clone@0", event)]


def advance_commands(history):
    history.commands = [item._replace(start_s=item.start_s - 9, end_s=item.end_s - 9) for item in history.commands]


def set_spend(history, value):
    replace_last_value(history, "accounts", lambda page: page["records"][0].__setitem__(2, value))


RECORD_EDITS = {
    "B4 payload": lambda history: edit_transmission(history, payload=bytes(8)),
    "B3": lambda history: edit_transmission(history, key=("real-0", 1, 10**9), cumulative_spend=10**12),
    "B2 rate": lambda history: edit_transmission(history, key=("real-0", 1, 10**9), cost=64_000),
    "B1": lambda history: set_spend(history, 1000),
    "B2": lambda history: set_spend(history, 10**18),
    "B5": lambda history: set_spend(history, 10**11),
    "B7": lambda history: set_spend(history, 1000),
    "B8": copy_run,
    "lease": copy_run,
    "stop": advance_commands,
    "M1": lambda history: replace_last_value(
        history, "manifest", lambda item: item["contributions"].extend(item["contributions"][:1])
    ),
    "M3": lambda history: replace_last_value(history, "versions", list.pop),
    "M5": lambda history: replace_last_value(history, "line", lambda line: line.update(model_version=0)),
    "P7": lambda history: history.records.update(approval=[]),
    "D1 real": remove_line,
    "D2 real": delay_lines,
    "D4 real": lambda history: setattr(history, "replies", history.replies[::2]),
    "F2 order": lambda history: edit_unflagged_row(history, count=1),
    "F2 once": lambda history: edit_unflagged_row(history, count=24),
    "F2 observed time": invent_observed_time,
    "F2 served time": lambda history: edit_unflagged_row(history, observed_s=20),
    "unflagged count": lambda history: edit_unflagged_row(history, count=9),
    "replay": lambda history: setattr(history, "accepted_replays", {}),
    "sums": lambda history: replace_last_value(history, "api_sums", lambda rows: rows[0].update(count=1)),
    "cells": lambda history: replace_last_value(history, "api_cells", lambda rows: rows[0].update(count=10**4)),
}


def count_violations(history, condition):
    history.violations.clear()
    with contextlib.redirect_stdout(io.StringIO()):
        if condition.startswith("D"):
            check_results(history)
        elif condition.startswith(("M", "P")):
            check_rounds(history, check_releases(history))
        elif condition.startswith(("B", "lease", "stop")):
            releases = check_releases(history)
            check_runs(history)
            check_accounts(history, releases)
            check_stops(history, releases)
        else:
            check_counts(history)
    return len(history.violations[condition])


def edit_record(directory):
    """Return the number of edits that went unnoticed."""
    original = History(directory, load_records(directory))
    unnoticed_count = 0
    for condition, edit_history in RECORD_EDITS.items():
        history = copy.copy(original)
        history.records = copy.copy(original.records)
        original_count = count_violations(history, condition)
        edit_history(history)
        edited_count = count_violations(history, condition)
        print(f"{condition}: {original_count} violations, and {edited_count} after the edit", flush=True)
        unnoticed_count += edited_count <= original_count
    return unnoticed_count


if __name__ == "__main__":
    sys.exit({"source": change_source, "record": edit_record}[sys.argv[1]](Path(sys.argv[2])))
