# Bug 814: a full history misses a recording that begins before it

**Found by** a tester. A recording that began 2 s before the history's oldest frame was released again in full, as a file or over RTSP.

**Cause.** Each unknown frame displaced the oldest entry, which the recording was about to reach.

**Fix.** A recording is looked up in a copy of the history from its start, which takes 4 MiB.

**Test.** `test_recording_that_begins_before_a_full_history_is_recognised` fails without the fix.
