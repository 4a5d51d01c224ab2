# Bug 205: a killed edge's last seconds had an occupancy of 0

**Found by** one of the round's opening testers. Six people had left a zone 2.5 s before the kill, and `max_occupancy` was 0.

**Cause.** Occupancy waited for every fifth report, while the tail saved the same seconds as observed.

**Fix.** A camera with zones has everything in each report, and no tail. The tester's script timed its kill by the tail, so it now takes that from a second camera, which has only a line.

**Cost.** `benchmarks.feed_cost` with 40,000 cameras that all have a zone, 7,000 crossings/s and a backlog of 5 minutes, on four shared cores. There were three runs of each, which did not alternate. The second column includes the queue of MQTT events (bug 218).

| | Release 0.3 | With the fix |
| --- | --- | --- |
| Reports on the edges, per camera and second | 22 bytes | 32 bytes |
| The service's cores | 0.53, 0.53, 0.44 | 0.62, 0.51, 0.49 |
| Its writes | 4.9 to 6.3 MB/s | 12.0 to 12.5 MB/s |
| Draining the backlog | 22, 19 and 18 s | 40, 37 and 35 s |

**Test.** `test_occupancy_is_stored_with_its_observed_second` in `tests/feed/test_observed_time.py`.
