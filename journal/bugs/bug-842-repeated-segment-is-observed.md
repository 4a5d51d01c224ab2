# Bug 842: a file's repeated segment counts as an observed zero

**Found by** a developer, by reading. If the file of `serve device FILE` holds a segment twice with the same timestamps, the second one's time is observed, without crossings or occupancy.

**Cause.** A file's repeated frame releases the empty list. A live one is a missed tick (bug 752), whose time is missing.

**Fix.** A service releases such a frame as a missed tick. Reported misses double a file's period, which in a long segment would have reached 64 times. So the release also holds a status cell, after which the link ignores misses for 80 ticks. The lowest level keeps one cell, so every 14th release has that cell first. A slowdown that still occurs now ends ([bug 864](bug-864-file-stays-slow.md)).

A file with 30 s of video and 15 repeated seconds had 45 observed seconds before, and 31 and 32 in two runs after, at an unchanged rate.

**Cost.** The segment releases no object count, so the level falls. 12 and 24 observed seconds were flagged, on a busy host.

**Test.** `test_repeated_frame_of_a_file_that_a_service_plays_is_a_missed_tick_and_keeps_the_period`
