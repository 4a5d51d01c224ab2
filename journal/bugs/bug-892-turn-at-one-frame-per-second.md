# Bug 892: at 1 frame/s, a turn in traffic read as a drive

**Found by** a developer, in a replay for [bug 208](bug-208-moved-alert-lost.md). The turn raised no alert, and the counts on the wrong lines had no flag.

**Cause.** A new view must match its own last second. In a whole second traffic moves too far for that, so the time counted as the camera's motion.

**Fix.** The match gets an allowance that grows from 0 at a step of 0.5 s to 0.3 at 1 s. Of 24 computed turns of twelve real cameras, 22 are reported instead of 10. An allowance of 0.15 gave 16. The same clips chose the value.

**Cost.** At 1 frame/s, a bus's first drive reads as a turn in 44 of 80 trials instead of 42.

**Test.** `test_turn_in_traffic_is_reported_at_one_frame_per_second` in `tests/detector/test_view_state.py`
