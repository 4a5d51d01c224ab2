# Bug 130: a fast file multiplied every restore's charge

**Found by** the round's opening testers. One file of 240 frames/s gave four times the charge.

**Cause.** The restore took the file's own rate, although a device takes at most 60 frames a second.

**Fix.** The reported rate is limited to that.

**Tests.** `tests/administration/test_restore_bounds.py` fails at bbe796b. The testers' script passes.
