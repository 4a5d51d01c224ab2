# Bug 847: a command with a closed standard stream aborted

**Found by** a tester, as a lead. `dpsplit status --json >&-` ended with SIGABRT, as it did in release 0.3. So did a command with closed input and error streams.

**Cause.** The event loop got the free descriptor, and libuv asserts that it closes none below 3.

**Fix.** Every command first opens `/dev/null` on those descriptors.

**Test.** `test_a_command_with_closed_streams_keeps_its_exit_status` in `tests/cli/test_output_streams.py`.
