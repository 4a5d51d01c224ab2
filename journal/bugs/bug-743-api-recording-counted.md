# Bug 743: a recording in the Python interface counts as the present

## How it showed

A tester found it. Video with capture times of three days ago stored 80 crossings in the last ten minutes.

## Cause

`Detector` never declared a recording.

## Fix

If the first `timestamp_s` is a Unix time of over five minutes ago, the device begins a new run as a recording, which forfeits one grant. Timestamps that start at 0 may come from a live stream, whose counts must not be lost, so such a recording needs `is_recording=True`; without it, it is still counted (bug 745).

## Test

`test_frames_of_an_earlier_time_run_as_a_recording`
