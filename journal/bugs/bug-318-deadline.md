# Bug 318: the deadline counts from the tick

## How it showed

A reading of the journal, history and manual found it. A result could be `offloaded` 550 ms after its capture, a stalled link process held results back for 3 s, and a stalled disk stopped renewals.

## Cause

A frame took its tick's time as its capture time, and only the link process had a timer. Frames and ticks pair in order, so each stall also lengthened the wait of all later frames. A renewal awaited its optional writes without a timeout.

## Fix

- A live frame carries its age since its packet arrived, with any backlog of the decoder. The camera's process gives a local result 145 ms after that, whatever the link does. The frame keeps its tick.
- The link ends its own wait, and scores the edges, by the planned capture. `remaining_ms` and the retry still count from the tick. The frame's real age would show its decoding time, and a busy edge would refuse a slow board's releases.
- A frame is skipped if it was ready for the preceding tick. Skips that an empty tick follows are limited to 4% with a reserve of 10, so a link that keeps stalling gets late results and keeps its counts.
- The checker counts D2 and the latencies from the capture.
- A renewal waits 3 s for a write, and starts no other while one is pending.

A recording has no capture time. It counts from the tick, and still waits for a stalled link process.

## Cost

An edge and its network have about 85 ms instead of 120 ms ([bug 862](bug-862-round-trip.md)), and reported latencies rise by 20 ms or more. In the first version, with `benchmarks.device_cost --core-fraction 0.2`, one run of 30 s each on a busy host, 434 of 450 frames were offloaded, against 444 of 448 by the former measure.

A source that drifts from its ticks can stay late for as long as the drift lasts. Steering the phase by noised misses was rejected on paper: a stall gives the same signal.

A first version measured a frame's wait from the tick's request. At 5 frames/s that hid a queued frame, and every result stayed late. It also charged every skip, so a server's cache at twice the rate used up the reserve, and the script of bug 303 got 174 timeouts in 250 frames.

## Test

`tests/device/test_deadline.py`, the checker's defect "reply 155 ms after the capture", and `test_stalled_disk_stops_no_renewal`
