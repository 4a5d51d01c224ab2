# Bug 210: a returned count fell

**Found by** two of the round's opening testers, and a reading of the journal. A paused service resumed after an edge had returned with an empty disk, and answered 2 crossings after 7.

**Cause.** A query waited for the peer only while an edge was unreachable, or a copy was known to be running. A service that reached neither one edge nor its peer answered as if it were current.

**Fix.** Every query waits for a poll of each peer that began after it, and a timeout that the service's own pause has caused is repeated. A service that may lack an unreachable peer's counts says so, and the client merges the other services' answers. It costs one call between the services per query, and 0.25 to 0.5 s while a peer is down. What neither the service nor the client can reach stays missing, as F2 says: refusing instead would end all queries whenever one edge and one service are down.

**Test.** `test_a_query_waits_for_the_peer_although_every_edge_answers` and `test_a_client_completes_the_answers_of_a_service_that_reaches_neither_one_edge_nor_its_peer` in `tests/feed/test_peers.py`.

**A second path.** A tester's rerun of the script failed in 1 of 6 runs. Only the first call of a poll was repeated after the service's own pause, so a pause during a later one still marked the peer unreachable. Every call to a peer is now repeated. `tests/feed/test_paused_service.py` shows it.
