"""Pools runs of the timing audit from several machines, to detect a rate that one run is too short for.

`python pooled_timing.py record CASE_INDEX SEED DURATION_S CORE_COUNT BUSY_COUNT FILE` runs a case, with the camera
on `CORE_COUNT` cores, beside `BUSY_COUNT` busy loops. The server takes the other cores, if there are any.
`python pooled_timing.py score FILE...` adds the 2 x 2 tables of each case's runs. Each run has its own thresholds.
"""

import collections
import contextlib
import os
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np

from dpsplit.detector.model import load_packaged_model
from dpsplit.tools.audit import timing


def record_run(case_index, seed, duration_s, core_count, busy_count, path):
    @contextlib.asynccontextmanager
    async def start_pinned_child(*arguments, **options):
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[:core_count])
        loops.extend(subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(busy_count))  # noqa: ASYNC220
        async with start_child(*arguments, **options) as child:
            os.sched_setaffinity(0, cores[core_count:] or cores)
            yield child

    def record_feature(*arguments):
        features.append(arguments)
        return measure_information(*arguments)

    features, measure_information, timing.measure_information = [], timing.measure_information, record_feature
    settings = timing.TimingSettings(model=load_packaged_model(), duration_s=duration_s, seed=seed)
    loops, start_child, timing.start_child = [], timing.start_child, start_pinned_child
    try:
        result = timing._serve_case(None, settings, timing.CASES[case_index])
    finally:
        for process in loops:
            process.kill()
    path.write_bytes(pickle.dumps(((*timing.CASES[case_index], core_count, busy_count), result, features)))


def build_tables(values, frame_numbers, secret_bits):
    tables = np.zeros((len(timing._FRAME_OFFSETS), len(timing._THRESHOLD_QUANTILES), 2, 2), int)
    values, frame_numbers = timing.select_samples(values, frame_numbers)
    for row, offset in enumerate(timing._FRAME_OFFSETS if len(values) else ()):
        secret = np.take(secret_bits, frame_numbers + offset, mode="wrap")
        for column, threshold in enumerate(np.quantile(values, timing._THRESHOLD_QUANTILES)):
            tables[row, column] = np.bincount(2 * secret + (values > threshold), minlength=4).reshape(2, 2)
    return tables


def score_runs(paths):
    runs = collections.defaultdict(list)
    for path in paths:
        case, result, features = pickle.loads(path.read_bytes())
        runs[case].append((result, np.array([build_tables(*feature) for feature in features])))
    for case, members in sorted(runs.items()):
        keys = ("duration_s", "release_count", "missed_tick_count", "upload_count")
        totals = {key: round(sum(result[key] for result, _ in members)) for key in keys}
        rates = {}
        for name, tables in zip(timing.FEATURE_NAMES, sum(tables for _, tables in members), strict=True):
            for offset, row in zip(timing._FRAME_OFFSETS, tables, strict=True):
                if row.any() and (bits := max(map(timing._count_table_bits, row))) > timing.MIN_DETECTABLE_BITS:
                    rates[name, offset] = round(bits / totals["duration_s"], 4)
        limit = timing.MIN_DETECTABLE_BITS / totals["duration_s"]
        print(case, f"{len(members)} runs", totals, f"{sum(rates.values()):.4f} bit/s, limit {limit:.4f}", rates)


if sys.argv[1] == "record":
    record_run(*map(int, sys.argv[2:7]), Path(sys.argv[7]))
else:
    score_runs(map(Path, sys.argv[2:]))
