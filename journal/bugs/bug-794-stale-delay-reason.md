# Bug 794: `status` asked for `rounds resume` after it had run

**Found by:** a reading of the code.

**Symptom:** After a resume late in an interval, `status` still gave the delay and its remaining seconds, for up to a minute.

**Cause:** The leader computed that reason only when it planned a round, and it plans none shortly before an interval ends.

**Fix:** It computes the reason again there. `status` still exits 1 for the three aborts, until a round commits.

**Cost:** None.

**Test:** `test_delay_is_no_longer_reported_between_a_resume_and_the_next_round`.
