# Bug 309: a result's `track_id` is cut to 16 bits

## How it showed

One of the round's opening testers found it. After 65,536 releases and a new session, results had 3755 where the feed had 69291.

## Cause

A reply held only the low two bytes.

## Fix

A record of score zero, which release 0.3 skips as padding, gives the high bits of the following records. It is written only where they change, so a reply usually grows by 8 bytes once identifiers exceed 65,535, and then holds 31 boxes instead of 32. One reference per reply would have failed for a parked car that outlives 65,536 other tracks.

## Test

`test_result_has_the_whole_identifier_of_each_track`
