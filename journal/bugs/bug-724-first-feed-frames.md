# Bug 724: `serve device --feed-output` omitted its first frames

**Found by** a tester. The first 3 or 4 offloaded frames had no line in 2 of 5 runs.

**Cause.** The watch was set up after the first session, and a service does not wait for either.

**Fix.** The device reads its feed from the start, and opens its first session once the edges forward its frames, or after 5 s. With this option, offloading starts about 1 s later; the results until then are local.

**Test.** `test_a_device_opens_no_session_before_its_frames_are_forwarded` in `tests/feed/test_feed_reader.py`.
