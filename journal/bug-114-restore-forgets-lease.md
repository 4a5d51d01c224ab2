# Bug 114: a restore forgets the lease

**Found by** the round's opening testers. Two boards with one key offloaded together for 50 s.

**Cause.** A lease that began after the backup is recorded nowhere else, and its board learns of the restore only at its next renewal.

**Open; no code was tried.** Treating every account as leased is sound, but keeps each camera that cannot prove that it held the last lease local for 20 minutes after every restore. A stored grant is no such proof, since both boards can hold one. Keeping the holder at the edges needs a protocol change.

**Tests.** An expected failure in `tests/administration/test_restore_bounds.py`.
