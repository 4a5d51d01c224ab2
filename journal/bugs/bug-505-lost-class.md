# Bug 505: the approver signed a model that had lost a class

**Found by:** one of the round's opening testers.

**Symptom:** A model without a cyclist output was signed once that class was named `bicycle`.

**Cause:** Only the candidate's classes that had labels were compared.

**Fix:** A class of the reference that the candidate lacks, and a class of the candidate without labels, are faults. `--skip-class NAME` accepts one. `--max-loss 1` accepts all, since it allows any class to lose everything. The table has a row for a lost class.

**Cost:** An approver whose clips label only some classes, also under `--watch`, now needs `--data` or `--skip-class`.

**Test:** `test_class_that_vanishes_or_has_no_label_needs_a_decision`.
