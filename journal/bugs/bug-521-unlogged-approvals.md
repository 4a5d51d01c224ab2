# Bug 521: approvals by `--watch` were not logged

**Found by:** one of the round's opening testers.

**Symptom:** `privacy-report` listed none of them. After the first fix, a kill just after an approval's publication still lost its entry, also in an attended approval.

**Cause:** The command logged an approval after it served, and at first only on the attended path.

**Fix:** The approver itself commits the log entry before it signs, so imports, rollbacks and the demo's approver log theirs too. After a refused publication, `--watch` repeats the same approval, so its retries add no entries.

**Alternatives:** The coordinator could write the entry in the approval's transaction, as for an import. But a signature is valid once any server has it, whether or not that server logs it.

**Cost:** One logged action per approval. The log can list an approval that never served. An approver that cannot reach the store signs nothing.

**Tests:** `test_watch_logs_each_approval`, `test_watch_that_is_killed_leaves_no_unlogged_approval` and `test_approval_is_logged_before_a_server_gets_it_and_its_retries_add_no_entry`.
