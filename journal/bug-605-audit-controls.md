# Bug 605: the audit misplaces heads, and passed with a control at chance

**Found by** the round's opening testers, with a model that emits no box, and by a reading of the journal.

**Fixed.** `audit` prints its report and exits 1 if the best attacker's control gains under a tenth of the range above chance. `audit --timing` had only printed a note, and now exits 1 too. The test is `test_audit_whose_control_does_not_leak_fails` in `tests/audit/test_attacks.py`.

**Open, not tried.** A head is still pasted at the top centre of a person's box. `test_pasted_heads_cover_the_faces_of_other_subjects` shows it.
