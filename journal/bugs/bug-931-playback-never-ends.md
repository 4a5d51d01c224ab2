# Bug 931: an RTSP recording is played without end

**Found by** a tester, with mock recorders. `detect` on a recording of 12 s still ran after 60 s, and each repeated frame was charged.

**Cause.** The end was recognised only after a clean close at a timestamp near the duration.

- A server that fell silent made FFmpeg return its held frame at the timeout, which read as a backlog. A live camera's stall was logged as one too.
- A part of a recording, such as `npt=60-72`, has timestamps that start at 60.
- A video can be shorter than its stated duration.

**Fix.** The packet that comes with a timeout is dropped, and a recording's timeout or reset is checked like a close. The duration may count from the first packet. Two successive playbacks that stop early at the same timestamp are an error, since the device cannot know whether frames are missing.

**Test.** `test_recording_ends_if_its_server_falls_silent_at_the_end`, `test_part_of_a_recording_ends_although_its_timestamps_start_late` and `test_recording_that_is_shorter_than_stated_is_an_error_after_two_playbacks` fail without the fix.
