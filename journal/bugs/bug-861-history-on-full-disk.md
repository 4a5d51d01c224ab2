# Bug 861: with a full disk, an RTSP recording is released again

## How it showed

A tester found it in the fix of bug 303. With a full data directory, two runs offloaded the same 88 frames.

## Cause

The history's file grew with each frame, and a failed write only gave a warning.

## Fix

The file's 4 MiB are reserved at the start, so a disk that fills later changes nothing. If a write still fails, a recording of a stated duration is not released. A live stream continues, since its counts cannot be recovered later; a server's cache can then be released twice after a restart (bug 314).

## Test

`test_history_reserves_its_space_at_the_start` and `test_recording_behind_an_rtsp_url_is_not_released_without_a_writable_disk`
