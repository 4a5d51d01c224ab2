# Bug 952: `enroll sign --replace --profile strict` ignored the profile

**Found by** a tester. The command exited 0, and the new board released with epsilon 32.

**Cause.** An existing account keeps its plan. That was harmless until bug 307 made the enrolled profile a cap. `enroll local` and a repeated CSV file dropped their options in the same way.

**Fix.** Before any change, both commands refuse a profile that is stricter than an existing account's, and name `budget raise`. For other differing options they name the devices and continue: a fleet's CSV file must stay usable after a raise, and no command lowers a total.

**Test.** `test_enrolment_does_not_drop_the_options_of_an_existing_account_in_silence` in `tests/cli/test_operator.py` fails without the fix. The tester's script passes with it.
