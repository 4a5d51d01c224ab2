# Bug 318: the deadline counts from the tick (open, except for the stalled disk)

## How it showed

A reading of the journal, history and manual found it. A result can be `offloaded` over 150 ms after its capture, a stalled link blocks results, and a stalled disk stopped renewals.

## Cause

The renewal awaited its optional writes without a timeout. The deadline starts at the tick.

## Fix

A renewal waits 3 s for a write, and starts no other while one is pending. The rest was not tried.

## Test

`test_stalled_disk_stops_no_renewal`, and the expected failure `test_reply_later_than_the_deadline_after_the_capture_is_not_offloaded`
