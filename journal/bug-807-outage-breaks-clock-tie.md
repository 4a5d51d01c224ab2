# Bug 807: a short outage moved every service to the one wrong clock

**Found by** a tester of the fix of bug 910. Two hosts each ran an edge and a service, and one clock was 300 s fast. After the other host's edge had stopped for 48 s, 53 of 93 crossings were dated in the future.

**Cause.** A vote expired after 10 s, so the outage turned a tie into a majority for the wrong clock. The tie then kept that time.

**Fix.** An absent server's last offset stays in the median for a day. The tester's script then gave 0 of 95. Requiring most of the configured servers was rejected on paper: edges that have never run would block every correction.

**Cost.** While half of the servers are away, a real step of all clocks is followed only after a day, or at the service's restart. A service that restarts during the outage has no vote of the absent server.

**Test.** `test_the_outage_of_a_right_clock_does_not_break_a_tie` in `tests/feed/test_clock.py`.
