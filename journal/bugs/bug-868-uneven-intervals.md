# Bug 868: a camera with uneven intervals loses a third of its frames

**Found by** a tester. A camera that takes 15 frames/s from a sensor of 25 has intervals of 80, 40 and 80 ms. At one phase of its first frame, it offloaded 5.5 frames/s. Release 0.3 dropped the same third.

**Cause.** One frame passes per period, and the first frame fixed the periods' boundaries. Two frames then shared a period, and the next period had none.

**Fix.** When a shared period is followed by an empty one, the boundaries move so that the late frame fills the empty one. Files with `--fps` had the same fault, and share the fix. No window passes more frames than before, namely one more than its periods. The tester's three cameras now offload 14.8 to 15 frames/s.

A fixed phase of half a period was rejected: it puts every second frame of 30 frames/s on a boundary. A first version moved the boundaries only directly after a shared period, and missed one of the three phases.

**Test.** `test_frames_at_uneven_intervals_all_pass_at_their_mean_rate` and `test_no_intervals_pass_more_frames_than_periods`
