# Bug 220: `--feed-output` omitted served frames

**Found by** two of the round's opening testers, and a reading of the journal. With every 15th datagram lost it had 302 of 600 lines, and a change of edge cost 8.

**Cause.** The reader dropped every frame below the newest release, although a retried release and a new session overtake others. An edge also dropped the frames of a failed liveness report, and stopped watching until the next answer.

**Fix.** The reader holds the frames after a gap for 3.5 s, delivers a later one out of order, and deduplicates by release. An edge keeps the frames and watches for 20 s of failures, and sends watched frames to every service. Lines after a lost release are up to 3.5 s later, and a second service costs its own copy of the watched frames.

**Test.** `test_overtaken_frames_are_delivered_once` and `test_frames_outlast_failed_liveness_reports` in `tests/feed/test_feed_reader.py`.
