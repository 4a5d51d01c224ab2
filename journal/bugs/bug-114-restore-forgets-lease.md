# Bug 114: a restore forgets the lease

**Found by** the round's opening testers. Two boards with one key offloaded together for 50 s.

**Cause.** A lease that began after the backup is recorded nowhere else, and its board learns of the restore only at its next renewal.

**Fixed for a board that was waiting.** It knows that another board held the lease. If the store's restore version then changes, it opens nothing until the holder has a lease again, or for 20 minutes.

**Open for a board that starts after the restore.** Nobody has told it of the lease. Treating every account as leased is sound, but keeps each camera that starts within 20 minutes of a restore local, to guard against a duplicated key. A stored grant is no proof of the lease, since both boards can hold one. The overlap ends at the first board's next renewal, and both boards are charged.

**Shortened.** An edge announces its latest version in every reply, and a restore skips at least 60 numbers. A camera that sees such a gap now renews within 60 s, which takes the lease back or finds it taken. With real processes, a first board of 3.5 minutes' age, and a second that started with the restored servers, both offloaded for 154 s before and 11 s after, in one run each. The delay is random, so the mean is about 30 s. A shorter spread would make 40,000 cameras open a new run at once. The cost is that they now do so within one minute of a restore, and not five.

**A second fault of the waiting board,** found by a developer. If the backup held the lease of a young run, the board took that for the current one, and opened a run after 90 s. It now waits until it sees the holder open a new run. If the holder does so before the board's first call and then stops, the board waits the 20 minutes needlessly.

**A lead that stays.** A board without a hardware identifier that reboots, and waits for its own lease while a restore happens, waits up to 20 minutes from the restore. It cannot tell its earlier boot from another board (bug 320), which may have renewed just before the store failed.

**No fix is left to try** for the remaining overlap. The store that knew of the lease is lost, and a first board that is cut off from it may use its lease to the end. Only a wait of every starting camera excludes that, which locks healthy ones out.

**Tests.** `test_waiting_board_outwaits_a_lease_that_a_restore_has_lost` and an expected failure in `tests/administration/test_restore_bounds.py`, and `tests/device/test_restored_lease.py`.
