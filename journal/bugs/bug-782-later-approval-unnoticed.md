# Bug 782: `status` exited 0 while cameras refused the serving version

**Found by:** a tester, as a lead.

**Symptom:** After a restore, 211 of 212 devices gave local results until the next approval, and every server was healthy.

**Cause:** The cameras held an approval of a version that the restore had lost, and never return to a lower serial number. No server knew of that approval.

**Fix:** A camera that cannot offload sends its approval with its download. An edge that has the required version under a lower serial number is unhealthy, and names the remedy. It verifies the signature, so no camera can invent that state.

**Alternatives and limits:** The restore could report the logged approvals that it cannot repeat, but a change log can be lost. The cameras cannot return to the earlier approval, or a hostile server could make them do so. An edge without the `[approval]` table reports nothing.

**Cost:** An optional field in a download's request.

**Test:** `test_edge_is_unhealthy_while_a_camera_holds_a_later_approval` in `tests/edge/test_outdated_edges.py`.
