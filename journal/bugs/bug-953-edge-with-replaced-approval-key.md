# Bug 953: after a key's replacement, `status` missed that a restore had left all cameras local (fixed)

- **Found by:** A tester of the operator's tools.
- **How it showed:** The approval key was replaced as the manual said. After a restore, none of 215 cameras offloaded, and `status` exited 0.
- **Cause:** An edge verifies the cameras' approvals and its peers' versions with `approval.public_key`. The manual and `models create-key` named only cameras and coordinators, and an edge with the earlier key silently ignored every approval.
- **Fix:** Both name the edges. An edge that cannot verify the serving approval is unhealthy and says so, as a coordinator does. It keeps serving, and the report lasts until it verifies an approval, since a restored version may have none.
- **Test:** `test_edge_is_unhealthy_if_it_cannot_verify_the_serving_approval` in `tests/edge/test_outdated_edges.py` failed without the fix. In the tester's script, `status` now exits 1.
- **Cost:** A deployment whose edges lack the current table fails `status` until they get it.
- **Limit:** If the operator ignores that report, restores a version without an approval and restarts the edge with its earlier key, the edge still misses the cameras' approval. It cannot accept an unverified one, since any camera could then make it unhealthy.
