# Bug 216: a cut-off or restarted feed service listed working cameras as `silent`

**Found by** two of the round's opening testers. It lasted for the partition, and for 3 to 4 s after each restart.

**Cause.** A service answered from what the edges had told it alone, and after a start from records that are up to 60 s old.

**Fix.** A service takes from its peers the cameras of each edge that has not reported for 3 s. If it reaches no peer either, it says so, and the client takes the answer with the fewest silent cameras. For 7 s after a start or a pause, a listing waits while any camera is silent. The first version let a service with an empty disk answer `never_seen` during its peer's wait, as the test of an upgraded database showed; a listing now first copies the peer's cameras.

**Test.** `test_a_service_lists_the_cameras_of_an_edge_that_only_its_peer_hears` in `tests/feed/test_peers.py`, and `test_a_restarted_service_lists_no_camera_as_silent_before_its_edge_could_report` in `tests/feed/test_alerts.py`.
