# Bug 779: a rotation cut off an edge that was not published yet

- Found by: a tester.
- Symptom: an edge ran, and `status` listed it, but neither the operator's file nor the statement did. `rotate switch` exited 0 without its credentials, and it was then cut off.
- Cause: the check of the hosts did not read the accountants' list of running edges.
- Fix: it does, as `status` does.
- Cost: one call per accountant in each step.
- Test: `test_edge_that_only_its_announcement_lists_counts_as_lagging` in tests/pki/test_rotation_checks.py.
