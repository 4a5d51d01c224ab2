# Bug 910: two feed services kept different times for good

Superseded: servers no longer vote on the time (`synchronised-clocks.md`).

**Found by** a tester. With one edge and two services, one service's clock was 300 s fast. Either 10 of 10 crossings were dated in the future, or a working camera was `silent`, and `status` succeeded.

**Cause.** Each service took the median of its own clock and the edges', and kept its own time in a tie. So the services had different voters, and different tie-breakers.

**Fix.** Services read each other's clocks twice a second, and those vote too. A tie goes to the time that has lasted longest without a start or a step, and then to the first name. The name alone was rejected on paper, since a restart of that service's host could move every service to its wrong clock. A service whose clocks disagree at its start also waits for its peers' votes, for up to 30 s, before it calls its time settled. Services that cannot reach each other can still differ. One that sees an edge follow another time for 60 s is unhealthy.

The tester's script then gave `offloading`, and 0 of 10 crossings in the future.

**Cost.** One new method between services. Two services on one host give its clock two votes. If half of the clocks are wrong when everything starts, nothing says which half, and the services agree on either.

**Tests.** Those that call `run_services` in `tests/feed/test_clock.py`.
