# Bug 417: Misspelled CSV columns gave a larger budget

**Found by** the round's opening testers.

**Symptom.** `Hours/Day` and `fsp` were ignored, which gave 8.5 times the budget.

**Cause.** Words were split only at spaces, hyphens and underscores, and the similarity limit misses a swap in three
letters.

**Fix.** Any other character than a letter separates words, and reordered letters and common synonyms are refused too.
A tester then showed that `DailyHours`, `CameraFPS` and `PrivacyProfile` still passed, so an option's word now also
counts inside a longer one. No list of synonyms is complete, so every ignored column is named too.

**Cost.** More columns must be renamed or removed.

**Test.** `tests/pki/test_operator_inputs.py`.
