# Bug 324: rate-limited frames are labelled `budget_unavailable`

## How it showed

One of the round's opening testers found it. With `strict` at 30 frames/s, 150 of 300 frames had that label.

## Cause

A cost of 0 had no reason of its own.

## Fix

The reason is `rate_limited`. The checker accepts it where it accepted the old label.

## Test

`test_frame_above_the_token_bucket_is_labelled_as_rate_limited`
