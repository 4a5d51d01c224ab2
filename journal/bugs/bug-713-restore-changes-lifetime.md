# Bug 713: a restore repeats a raise with the wrong lifetime

**Found by** a tester of the operator's tools. A raise to 5 frames/s and 8 years came back from the change log as 15 years.

**Cause.** Since bug 421, a raise lowers the planned frame count with the frame rate. The restore still took the larger of the two counts.

**Fix.** Both rescale the earlier count with one function.

**Test.** `test_repeated_raise_with_a_lower_frame_rate_keeps_its_lifetime` in `tests/administration/test_restore_bounds.py`.
