# Bug 112: `budget open --all` opened chosen budgets

**Found by** the round's opening testers. Half and a quarter of the default of 0.2 got the full new default.

**Cause.** Any total that was divisible by the frame count, within a tenfold range, counted as a default.

**Fix.** `has_default_budget` computes the exact defaults of 0.1 and 0.2. The planned frame rate was not stored, so it tries the configured, the reported and the usual ones. Trying all rates up to 60 failed: half of the default at 29.97 frames/s equals that at 59.94. A rate above the fleet's therefore needs as many planned frames.

**Cost.** A default for an unusual rate that the camera never reported must be opened by name.

**Tests.** `tests/accountant/test_frozen_ledger.py` takes 33 defaults from 0.2 itself, and fails at bbe796b. The testers' script fails before and passes after.
