# Bug 103: three intact disks did not serve again

**Found by** the round's opening testers, who killed all members just after a burst of commits.

**Cause.** etcd does not flush a change of only its commit index, so its database can be ahead of it. `--force-new-cluster` cuts the log there. `applyEntryNormal` (read in 3.5.16) then skips each new entry up to the database's index, and does not answer it. `wait_for_position` sent one request per 6 s timeout, so 120 s covered about 20 entries.

**Fix.** It sends up to 8 further requests every 20 ms, without waiting for earlier ones. They write nothing, so skipping them is harmless. Every forced start uses this function before its first write. Short timeouts were rejected, because no request would succeed on a slow disk.

**Test.** `test_database_far_ahead_of_its_log_restarts` in `tests/store/test_etcd_recovery.py` makes a lag of 300 entries, and times out at bbe796b. The testers' script fails before and passes after.
