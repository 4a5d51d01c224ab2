# Bug 319: a device without hedges stays on a late edge

## How it showed

A reading of the journal, history and manual found it. In the full fleet, one district lost 20 to 50% of its frames for nine minutes behind a saturated tunnel, while its edge reported spare capacity.

## Cause

The late replies came from the link, but staying was the product's fault. A device could compare edges only by hedges. Without them it waited for 450 releases, and then asked for any edge with spare capacity, which included the slow one.

## Fix

A device that misses deadlines without hedges sends a heartbeat to its standby with some releases: one a second, and five while they return on time. The standby takes over after 20 timely ones in a row, if the primary has missed four of those releases. This applies only while the primary reports under 30 ms of its own latency, since a saturated standby can answer heartbeats too.

`benchmarks/edge_failover.py --fault slow_link` ran two real edges with 80 and 40 devices, whose round trips were 20 to 50 ms. The first edge's link stalled for 100 ms of every 200. One run each:

| | Before | After |
| --- | --- | --- |
| 95% of its devices have moved after | 18.4 s | 4.9 s |
| On time from then on | 86%, since half chose the slow edge again | 100% |
| Lost frames per device in 38 s, 95th percentile | 202 | 76 |

After 25 s the devices began to return to their home edge, and the share fell to 83% by the end of the run. Each early departure doubles the next absence. The full fleet was not run again, so D5, L1, L3 and L5 remain unconfirmed at that size.

## Test

`test_device_without_hedges_leaves_a_late_edge_within_ten_seconds` and `test_heartbeats_move_no_device_from_an_edge_that_reports_its_own_delay`
