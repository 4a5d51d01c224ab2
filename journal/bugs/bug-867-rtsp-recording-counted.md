# Bug 867: a recording that is played over RTSP counts as present

**Found by** a tester. `detect` on a recorder's URL stored 53 crossings in the current minute, without a note.

**Cause.** Only a file was a recording, and the probe dropped the duration that an RTSP server states.

**Fix.** A source with a stated duration is a recording too. As with a file, `serve device` still plays it as a camera. The tester's script now finds no crossings, a note, and `is_recorded` in every frame. A playback without a stated duration cannot be told from a camera.

**Test.** `test_rtsp_source_with_a_duration_is_a_recording_unless_a_service_plays_it`

**Open.** `test_rtsp_playback_without_a_duration_is_a_recording` is the expected failure for that playback.

No fix is left to try. Such a server describes its stream as a camera does, and an option that declares a recording is a new feature.
