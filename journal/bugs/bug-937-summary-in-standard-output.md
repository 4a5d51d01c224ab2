# Bug 937: `counts --csv /dev/stdout` ended the CSV with its summary

**Found by** a tester, in the fix of bug 235. A CSV reader took "wrote 3 rows" for a camera.

**Cause.** Every command prints its summary on the standard output, also if its file goes there.

**Fix.** If any path of a command names its standard output, the command prints on the standard error instead. That covers `detect`, `models export` and `privacy-report` too.

**Test.** `test_summary_stays_out_of_a_file_that_is_written_to_standard_output` in `tests/cli/test_output_streams.py` fails without the fix. The tester's script passes with it.
