# Bug 424: One tiny frame rate crashed the fleet's reports

**Found by** the round's opening testers.

**Symptom.** After `enroll --fps 1e-300`, `budget show` and `privacy-report` ended in ZeroDivisionError.

**Cause.** A product of two rates in the forecast underflowed to 0.

**Fix.** `fps` and `hours_per_day` are at least 1e-6 in options and tables. The forecast applies the same minimum to
stored and reported values.

**Cost.** None.

**Test.** `tests/pki/test_operator_inputs.py`.
