# Bug 933: a stream's frames are released again from its recording

**Found by** a tester. A device offloaded 180 frames from RTSP, and all of them again from a file with the same stream.

**Cause.** Streams and files each had a history, and read only their own.

**Fix.** Each also reads the other's. A file's frames are looked up among the streams' frames, and a stream's keyframes among the files'. A live stream matches each keyframe once per run, or a camera that loops a file would never be released. No stored format changes.

**Cost.** A file that shares two successive pictures with an earlier stream gets local results up to its next keyframe. At first one was enough, which was [bug 813](bug-813-black-picture-in-stream.md). A stream's reader holds up to 8 MiB more. The limits of both histories apply: the last 524,288 frames of streams, and only those keyframes of files that motion follows.

**Test.** `test_stream_and_its_recording_are_recognised_in_each_other`, in both orders, fails without the fix. `test_live_stream_that_loops_a_file_loses_one_cycle` covers the loop.
