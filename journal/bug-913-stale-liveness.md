# Bug 913: an abandoned liveness report made working cameras `silent`

**Found by** a tester. An edge's calls to the feed service were dropped for 14 s. Thirteen seconds after that outage, 23 and 28 of 30 offloading cameras were `silent`, with the alert.

**Cause.** The kernel retransmitted the first lost report after the edge had given it up, and the service took its old times as current.

**Fix and test.** Those of [bug 911](bug-911-abandoned-request-arrives-late.md). The tester's script passes with it.
