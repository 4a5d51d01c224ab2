# Bug 502: devices that never upload took every invitation

**Found by:** one of the round's opening testers.

**Symptom:** With 30 `strict` devices among 290, and `max_invited_count = 220`, every round aborted with 190 charged uploads. `status` exited 0.

**Cause:** Invitations went by remaining budget, so a device that was never charged stayed first.

**Fix:** Two parts. Edges tell the coordinator the most that each device would pay, which is its profile's limit, or 0 without video or with rounds off; the plan leaves such devices out, or lowers the charge if it needs them. For every other cause, the store records who was invited and did not upload. Those devices are retried with exponential backoff, and displace others from at most a quarter of the invitations above 200. The leader is unhealthy after three consecutive aborts.

**Alternatives and limits:** Random invitations would give 197 expected uploads in that fleet, and so still abort. Absences in the leader's memory alone would cost several aborted rounds after each takeover.

**Cost:** Optional fields in three messages and in the round record, and one blob per round with about 5 bytes plus the name for each absent device.

**Test:** `test_devices_that_did_not_upload_lose_their_invitations_even_under_a_new_leader`, `test_tenth_of_a_fleet_that_never_uploads_stops_no_round_and_rejoins_after_its_repair` and `tests/edge/test_update_limits.py`.
