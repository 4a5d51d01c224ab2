#!/bin/bash
# Runs the control process's benchmark and three cases of starved workers side by side, on 32 cores, with the package
# in the current directory. journal/edge-control-process.md and journal/edge-starved-workers.md have the results.
benchmarks=$(dirname "$(realpath "$0")")/../../benchmarks
export PYTHONPATH=$PWD/src
build_fault() {
    echo "{at_s=5,action='limit_workers',role='edge',index=$1,cpu_fraction=$2,duration_s=$3}"
}
run_case() {
    taskset -c "$1" python "$benchmarks/link_faults.py" "$2" fleet.precomputed_fraction=1 fleet.clip_count=4 \
        fleet.has_steady_grants=true "${@:3}" | python -c '
import json, sys
((name, summary),) = json.load(sys.stdin).items()
keys = "violations skipped_frames first_edge_rates edge_us_per_frame percents_from_1_s_before percents_after"
keys += " on_time_frames_per_s late_or_unanswered_percent sessions_per_camera_minute"
print(sys.argv[1], name, *(json.dumps(summary[key], separators=",:") for key in keys.split()))' "$1" &
}
run_overload() {
    run_case "$1" overload fleet.device_count=2150 cluster.edge_count=2 duration_s=24 \
        "faults=[$(build_fault 0 "$2" 15),$(build_fault 1 "$2" 15)]"
}
taskset -c 0-9 python "$benchmarks/edge_control.py" --duration-s 10 2>/dev/null &
run_overload 10-15 0.15
run_overload 16-21 "${1:-0.3}"
run_case 22-31 hot_district duration_s=18 "faults=[$(build_fault 0 "${1:-0.3}" 13)]"
wait
