# Bug 866: overlapping RTSP playbacks release frames twice

**Found by** a tester. A run that began 60 s before an earlier run's part of a recording released 67 frames again. The server stated no duration.

**Cause.** The frames' history stopped searching after 1,500 new frames, or at its newest entry, because a search read 4 MiB.

**Fix.** Every keyframe of a connection is looked up in a sorted copy of the history. Without a stated duration, each stored picture matches once per connection, so a constant picture loses one keyframe interval and a loop one cycle. The tester's script now gives no frame twice.

**Cost.** Up to 4.5 MiB, and one sort per connection.

**Test.** `test_playback_without_a_duration_is_recognised_at_any_later_keyframe` and `test_looping_live_stream_loses_one_cycle_at_a_reconnection`
