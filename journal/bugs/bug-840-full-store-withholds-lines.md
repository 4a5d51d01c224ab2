# Bug 840: a full store kept lines and zones from the edges

**Found by** a developer, by reading. While the store refused the write of a camera's move, no edge got a changed line, and a new edge got none. A test reproduced it with a mock of that write.

**Cause.** The service took the refused write for a failed read, and so its setups for outdated. Above its quota the store refuses a feed service's writes, but still serves reads.

**Fix.** The write is repeated, and its failure leaves the setups current.

**Test.** `test_a_move_that_the_store_refuses_keeps_no_line_from_the_edges` in `tests/feed/test_alerts.py` fails without the fix.
