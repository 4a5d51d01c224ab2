# Bug 507: a leader that reached no edge kept leading

**Found by:** one of the round's opening testers.

**Symptom:** No round committed, beside a healthy standby.

**Cause:** Leadership depended on the link to the store alone.

**Fix:** Every coordinator probes the edges and the helper every 2 s. The leader's heartbeat stores how many were silent in each of its last three probes. A standby that missed fewer in all of its own last three takes over.

**Alternatives and limits:** A leader that resigns by itself would pass the leadership back and forth while an edge is down for everyone.

**Cost:** With several coordinators, one small call per coordinator and server every 2 s.

**Test:** `test_standby_takes_over_from_a_leader_that_is_cut_off`.
