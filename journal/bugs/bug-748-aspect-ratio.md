# Bug 748: a camera's aspect ratio depends on the time of the connection

## How it showed

A tester found it. A camera with pixels of 12:11 and rare keyframes stopped the device after a reconnection.

## Cause

The stream's ratio is known only if a keyframe arrives during FFmpeg's probe.

## Fix

The decoder's ratio applies if the stream has none.

## Test

`test_aspect_ratio_comes_from_the_decoder_if_no_keyframe_arrived_during_the_probe`
