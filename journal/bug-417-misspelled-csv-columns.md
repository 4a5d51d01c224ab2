# Bug 417: Misspelled CSV columns gave a larger budget

**Found by** the round's opening testers.

**Symptom.** `Hours/Day` and `fsp` were ignored, which gave 8.5 times the budget.

**Cause.** Words were split only at spaces, hyphens and underscores, and the similarity limit misses a swap in three
letters.

**Fix.** Any other character than a letter separates words, and reordered letters and common synonyms are refused too.
An unrelated word for an option is still ignored, as the manual says.

**Cost.** More columns must be renamed or removed.

**Test.** `tests/pki/test_operator_inputs.py`.
