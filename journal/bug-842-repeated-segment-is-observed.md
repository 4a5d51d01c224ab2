# Bug 842: a file's repeated segment counts as an observed zero

**Found by** a developer, by reading. If the file of `serve device FILE` holds a segment twice with the same timestamps, the second one's time is observed, without crossings or occupancy.

**Cause.** A file's repeated frame releases the empty list. A live one is a missed tick (bug 752), whose time is missing.

**Open.** A missed tick here was rejected on paper: the reported misses would double the period of a file's ticks for the rest of its run, so the service would no longer play in real time.

**Test.** The expected failure in `tests/device/test_camera_state.py`.

**Left to try.** Missed ticks, with a period that returns once the misses have ended. The file's case of `test_repeated_live_frame_keeps_its_tick_and_releases_no_cell` then needs `is_recording=True`.
