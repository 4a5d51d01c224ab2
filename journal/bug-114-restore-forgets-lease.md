# Bug 114: a restore forgets the lease

**Found by** the round's opening testers. Two boards with one key offloaded together for 50 s.

**Cause.** A lease that began after the backup is recorded nowhere else, and its board learns of the restore only at its next renewal.

**Fixed for a board that was waiting.** It knows that another board held the lease. If the store's restore version then changes, it opens nothing until the holder has a lease again, or for 20 minutes.

**Open for a board that starts after the restore.** Nobody has told it of the lease. Treating every account as leased is sound, but keeps each camera that starts within 20 minutes of a restore local, to guard against a duplicated key. A stored grant is no proof of the lease, since both boards can hold one. The overlap ends at the first board's next renewal, within 5 minutes, and both boards are charged. Left to try: edges that tell their cameras of a restore, which would shorten the overlap to seconds.

**Tests.** `test_waiting_board_outwaits_a_lease_that_a_restore_has_lost` and an expected failure, in `tests/administration/test_restore_bounds.py`.
