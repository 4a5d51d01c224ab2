# Bug 315: timing and file digests show outside any epsilon (open)

## How it showed

A reading of the journal, history and manual found it. A slow decoder changes a live camera's ticks, a slow caller of the Python interface shows its call times, and an accountant sees which files start alike.

## Cause

The schedule follows the source, so that a dead or slow camera spends no budget on empty ticks.

## Fix

Since bug 305 the period followed the frames' arrival, and so a slow decoder, in steps of 2%. It now follows only a drift that `SourceClock` measures while the decoder waits for data. A decoder that needs 80 ms at 15 frames/s gets the same schedule as one that needs 10 ms.

A backlog of 2 s ends the connection, which paused the ticks. They now continue for 30 s after it, as missed ticks, which are noised and charged. They also keep their period for that time: a tester's decoder gave under 7 frames per connection, and the gaps had become the period. Never pausing was rejected: a dead camera would spend its budget at the full rate.

A source below 3 frames/s no longer shifts its ticks outside the releases ([bug 862](bug-862-round-trip.md)).

The rest stays open.

| Channel | Option | Why it was not built |
| --- | --- | --- |
| The period behind a slow link, and any other pause | Follow noised misses, and probe with rare ticks | A prototype on the real mechanism paused after 20 reported misses of 30, and probed every 2 s. A dead camera spent 6% of the full rate at epsilon 32, and 20% at 8. Each outage cost 12 to 14 more frames, and a caller of one image a second lost 83 to 96% of them. |
| A caller's times | Keep the ticks | A caller of one image a minute would pay for 900 releases per image. |
| The digest of a file | Keep it on the device | A lost disk would release the file again (bug 314). |

The leak of 0.01 to 0.02 bit/s in [device-timing.md](../device-timing.md) needs runs of 30 minutes, which were not repeated.

## Test

`test_ticks_do_not_depend_on_the_decoding_time`, `test_ticks_continue_while_a_slow_decoder_reconnects` and `test_live_period_follows_a_slow_clock_and_shows_no_arrival_time`. The expected failure is `test_ticks_do_not_depend_on_the_times_of_a_slow_caller`.

No fix is left to try. Probes would spend a dead camera's budget, and keep it from ever being `silent`, which the control room promises after 20 s without a release.
