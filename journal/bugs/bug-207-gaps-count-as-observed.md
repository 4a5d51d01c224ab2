# Bug 207: short gaps of a stream were observed time, and invented crossings

**Found by** one of the round's opening testers. With no frame for 1.7 s of every 3 s, five standing people got 13 to 18 unflagged crossings a minute.

**Cause.** A missed tick released only decoys, which the edge took for an empty street.

**Fix.** The noised cell of a missed tick stays in the payload, inside the same clip and epsilon. Four of nine consecutive releases with it give the next 6 s the flag `low_frame_rate`. [Six](bug-863-slow-board-counts.md) make a gap, which is neither counted nor observed. A second with any observed frame still counts as observed. It needs new cameras and edges.

**Test.** `test_a_gap_of_the_video_is_missing_and_the_time_after_it_is_flagged` in `tests/feed/test_observed_time.py`.
