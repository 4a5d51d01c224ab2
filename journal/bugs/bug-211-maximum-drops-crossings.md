# Bug 211: merging two services' copies dropped crossings

**Found by** a reading of the journal. Each service had one edge's part of a minute, and both edges were gone. A test then gave 1 crossing of 2.

**Cause.** Copies are sums, which can only be merged by their maximum.

**Fix.** A service with a peer keeps its last reports, up to 24 hours or 256 MiB, and a peer stores those that it lacks as if the edge had sent them. Sums are copied only for what is older; a repeated copy now waits until the peer has read its backlog. Keeping sums by origin was rejected on paper: two services drop different ones of two sessions' duplicates, so a merge would count those twice. The maximum still applies if each service has missed more than the other keeps, and both edges have lost those reports.

**Test.** `test_two_services_add_the_parts_of_a_minute_from_edges_that_are_gone` in `tests/feed/test_peers.py`.

**Open.** That remainder loses crossings of which a copy exists. The expected failure in `tests/feed/test_stored_counts.py` shows it.

A prototype kept the sums by run. It gave the right 5 instead of 3 for the test's two parts. But where two sessions had reported one crossing, and the services had read them in different orders, a copy turned 1 into 2. That breaks F2 in an ordinary takeover.

**No fix is left to try.** Only each crossing's range of sequences can resolve such duplicates, and those ranges are the reports. Keeping them all would take 110 GB a day for 40,000 cameras, at the measured 32 bytes per camera and second.
