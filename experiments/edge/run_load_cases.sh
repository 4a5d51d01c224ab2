#!/bin/bash
# Runs one group of the cases in docs/failures.md side by side, at the sizes for 32 cores.
# Usage: run_load_cases.sh GROUP [TRACE]
run_case() {
    taskset -c "$1" python benchmarks/link_faults.py "$2" fleet.precomputed_fraction=1 fleet.clip_count=8 \
        fleet.has_steady_grants=true "${@:3}" &
}
run_latency() {
    taskset -c "$1" python benchmarks/edge_latency.py --json "${@:2}" &
}
few_edges=(cluster.edge_count=4 cluster.edge_worker_count=1)
case $1 in
1)
    run_case 0-15 hot_district duration_s=22 --skipped-s 12
    run_case 16-31 overload fleet.device_count=2150 cluster.edge_count=2 duration_s=42 --skipped-s 14
    ;;
2)
    run_case 0-9 edge_loss fleet.device_count=2000 "${few_edges[@]}" duration_s=20 --skipped-s 22
    run_case 10-23 stall fleet.device_count=4000 cluster.edge_count=2 cluster.edge_worker_count=1 duration_s=18 --skipped-s 22
    run_case 24-31 address_change fleet.device_count=1000 "${few_edges[@]}" duration_s=18 --skipped-s 22
    ;;
3)
    run_case 0-21 half_edges_lost fleet.device_count=2400 duration_s=22 --skipped-s 22
    run_case 22-31 overload fleet.device_count=1300 cluster.edge_count=2 duration_s=24 --skipped-s 14
    ;;
4)
    run_case 0-9 slow_edge fleet.device_count=1500 "${few_edges[@]}" duration_s=34 --skipped-s 24
    run_case 10-19 slow_host fleet.device_count=1500 "${few_edges[@]}" duration_s=30 --skipped-s 14
    run_case 20-31 late_replies fleet.device_count=1200 "${few_edges[@]}" duration_s=42 --skipped-s 14
    ;;
5)
    run_case 0-9 cellular fleet.device_count=1200 "${few_edges[@]}" duration_s=40 ${2:+"network.trace='$2'"}
    run_case 10-31 partition fleet.device_count=2400 duration_s=54 --skipped-s 7
    ;;
6)
    python benchmarks/control_plane.py restart --device-count 40000 --core-fraction 1 --process-count 24 \
        --store sqlite --fault-s 3 --duration-s 28 --json
    ;;
7)
    run_case 0-31 steady duration_s=40
    ;;
8)
    run_latency 0-7 --worker-count 3 --worker-core-count 3
    run_latency 8-15
    run_latency 16-23 --stalled-fraction 0.3 --camera-count 3200
    run_latency 24-31 --stalled-fraction 0.3 --camera-count 2400
    ;;
9)
    run_case 0-7 hot_district fleet.device_count=1400 duration_s=22 --skipped-s 14
    run_case 8-13 overload fleet.device_count=1000 cluster.edge_count=2 duration_s=41 --skipped-s 14
    run_case 14-19 late_replies fleet.device_count=1000 "${few_edges[@]}" duration_s=41 --skipped-s 14
    run_case 20-31 half_edges_lost fleet.device_count=1500 duration_s=20 --skipped-s 22
    ;;
10)
    core=0
    for rate in 5000 7000 9000 12000 15000 24000; do
        taskset -c $core-$((core + 4)) python benchmarks/edge_overload.py $rate --duration-s 12 &
        core=$((core + 5))
    done
    ;;
esac
wait
