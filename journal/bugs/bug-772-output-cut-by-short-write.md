# Bug 772: with PYTHONUNBUFFERED, a large output to a pipe was cut, and the command exited 0

- Found by: a tester.
- Symptom: `devices --json`, `lines export` and `budget show --json` gave 64 KiB of up to 260 KiB.
- Cause: after the event loop closes, the teardown of libuv's io_uring interrupts the next blocking write. An unbuffered text stream ignores the short count.
- Fix: every command's stdout and stderr get a line buffer, which repeats the write.
- Cost: none; each line still leaves at once.
- Test: tests/cli/test_output_streams.py, which interrupts the write with a signal.
