# Bug 421: `budget raise` included excluded cameras, and planned a wrong lifetime

**Found by** the round's opening testers.

**Symptom.** `--all --training-rho 16` raised three cameras instead of one. A raise with `--fps 10 --lifetime-years 5`
planned 2,738 days.

**Cause.** The exclusions applied only to feature raises. The ledger kept the larger frame count, although it was in
days of the higher frame rate.

**Fix.** The exclusions apply to every raise of an open account. The ledger converts the earlier lifetime to the lower
rate before it takes the maximum.

**Cost.** Such cameras must be named.

**Test.** `tests/pki/test_operator_inputs.py`.
