# Bug 213: an edge's directory under another name doubled its counts

**Found by** one of the round's opening testers. 18 crossings became 36.

**Cause.** Reports were deduplicated by the edge's name and the run.

**Fix.** A run is identified by its random identifier alone, and keeps its first edge's name.

**Test.** `test_reports_that_return_under_another_edge_s_name_are_stored_once` in `tests/feed/test_observed_time.py`.
