# Bug 807: a short outage moved every service to the one wrong clock

Superseded: servers no longer vote on the time (`synchronised-clocks.md`).

**Found by** a tester of the fix of bug 910. Two hosts each ran an edge and a service, and one clock was 300 s fast. After the other host's edge had stopped for 48 s, 53 of 93 crossings were dated in the future.

**Cause.** A vote expired after 10 s, so the outage turned a tie into a majority for the wrong clock. The tie then kept that time.

**Fix.** An absent server's last offset stays in the median for a day. The tester's script then gave 0 of 95. Requiring most of the configured servers was rejected on paper: edges that have never run would block every correction.

**Cost.** While half of the servers are away, a real step of all clocks is followed only after a day, or once `fleet publish` has removed them ([bug 809](bug-809-removed-edges-keep-voting.md)).

**Test.** `test_the_outage_of_a_right_clock_does_not_break_a_tie` in `tests/feed/test_clock.py`.

## A restart during the outage

The first fix kept the votes in memory. With the right host's service stopped for 60 s, and the other service restarted meanwhile, the tester's script dated 62 of 94 crossings in the future, without a flag.

A service that starts now reads from its database which servers have answered within a day. Until such a server votes, it counts for the time that the edges have confirmed. The same run then gave 0 of 93. `test_a_service_that_restarts_in_the_outage_of_a_right_clock_keeps_the_time_of_a_tie` fails without that rule.

**Open.** The absent server has no vote if the service starts with a new disk, or if it is an edge that the fleet's configuration does not name. `test_the_outage_of_an_unknown_or_unconfigured_right_clock_does_not_break_a_tie` is the expected failure. By reading, it has none either if the edges restart too, since they then confirm no time.
