# Bug 813: a stream's black picture withholds an unrelated file

**Found by** a tester, in the fix of bug 933. After a stream had been black, all 200 frames of a file that faded in from black were `repeated_frame`.

**Cause.** After a match, the history withholds frames up to the next keyframe, because the earlier connection may have lost a packet. That rule now applied to files too.

**Fix.** For a file, it needs two different matching pictures. The tester's file now loses one frame, its black one, so the script still exits with 1.

**Cost.** If the stream lost a packet right after the first picture that a file matches, the rest of that interval is released again.

**Test.** `test_file_that_shares_one_picture_with_a_stream_loses_only_that_picture` fails without the fix.
