# Review of the camera's slots

An independent check of [the slots](camera-slots.md) against the timing invariant, and of the tests against those of 2e39289c. The invariant: whether and when a device sends, and every header, size and level, depend on the pixels only through earlier releases. Arrival times may set one rounded anchor per connection.

Bugs 1081, 1082, 1083 and 315, and the suspected channels, have since been [closed](slots-without-arrival-times.md).

## Method

Two runs of the production schedule get the same timestamps and decoys, and no release carries a request. Only the arrival or work times differ, so any difference between their slots is outside the noise. The tests are in `tests/device/test_slot_schedules.py`. Everything without a number below was checked by reading the code.

## What does not hold

| Bug | Difference between the runs | Effect on the slots | Why it is open |
| --- | --- | --- | --- |
| 1081 | The frame at a timestamp jump of 110 ms arrives 70 ms late. With 30 ms nothing changes. | All later ones move by 43 ms. A true gap does the same, if the frames before it were 100 ms late for 18 s. | Trusting every forward step would fill the token bucket and plan slots far ahead. Removing every one would turn lost frames into drift. The decision could become a request. |
| 1082 | Frames arrive 15 ms later, and the clock is 1% fast or 2% slow. | The second anchor comes at another time, so slots differ by up to 1.5 and 2.6 s. | Without releases no request passes, and a device that returns 2 s off would miss its slots for a long time. A server can keep a device from offloading, but a clock that is 0.01% off needs over 5 hours for each anchor. |
| 1083 | One frame takes 4 s, and the timestamps have 2 ms of jitter. With 1.9 s, or with exact timestamps, nothing changes. | They differ by up to 2.3 ms, since the 30 s that a backlog plans follow no later fit. | It needs a grid that changes only with the rate, as the ticks had. The earlier test compared exact timestamps, and ended within those 30 s. |

The proof named the first, and the manual's list of exceptions did not. That list had the second as if the design allowed it. All three are now in it, and in the known issues.

## What holds

- **The first anchor.** It is a multiple of the period plus a multiple of 20 ms. Headers state predicted captures, and never a measured one. The first slot also depends on which frame is decoded after the warm-up.
- **Requests.** `choose_request` changes no state, its cell is inside the clip, and `apply_request` reads only sampled cells.
- **Headers.** `timestamp`, `remaining_ms`, `round_trip_ms` and `late_percent` derive from slots, the link's clock and replies. They can repeat what the times of its messages show, and the manual now says so. The audit measures all but the timestamp.
- **The small network.** The choice changes the objects, the `slow_board` cell and the clean gradient, which are all noised. The digest is the same for both networks.
- **Charges and payloads.** `spend_cost` precedes `create_release`, within a grant. The mailbox gives each frame to one slot, and every transmission repeats one `Release`.
- **A slow caller** is the old exception, bug 315. An edge that replies late leaves a program only three quarters of the 36 ms lead, so it can make one count as slow that would otherwise keep its rate. The ticks had the same rule.
- **Misses that another camera causes** change only the list of the missed release.

## Suspected, and not confirmed

One thread runs the slots of all cameras on a board, and encoding takes 1 µs without objects and 18 µs with ten, when warm. A slot that starts just before another camera's send therefore delays it by a time that depends on the pixels. The audit's eight cameras are 8 ms apart, which avoids that case.

With all eight in phase, runs of 69 and 129 s found no leak, with or without real-time priority, at limits of 0.25 and 0.13 bit/s. In the longer ones the secret moved a send by −10 ± 42 µs and 19 ± 58 µs, with one standard error. Other cores were busy and no control ran, so a shift of the expected size would not have shown. An idle run with a control should settle it.

Two more follow from reading, and have no test. `find_unprepared_number` reads the end of the plan, so a backlog of nearly 2 s could move the slot at which a model changes. A file's period comes from a benchmark whose time includes the load of the board's other cameras.

## Tests and checker

| Change | Judgement |
| --- | --- |
| The twin in `test_state_machine` | Stricter: it compares whole outcomes. It ends at the state machine. `test_slot_schedules` repeats the loop of `SlotRunner`, and only the audit compares that class and `CallSlots` between two videos. |
| The overdue age, 140 to 160 ms | The limit is still 135 ms, but counts from the send instead of the tick. P5 excuses no more than before. |
| The frame index | Its upper bound had gone. It is back, at two periods instead of one. No budget depends on a live frame's index. |
| A half-speed clock | The journal's 100% on time from 80 s on is one draw. Four seeds gave 72 to 100% at epsilon 32, and five gave 13 to 82% at epsilon 8. In the eight seeded runs every frame was released. That is now a test, and the drift test has the ratio 1.5. |
| Standby traffic below 1% | It had become all overhead below 2%. The old bound still holds, at 0.85 to 0.94%, and is asserted again. |
| A silent session ends within 2 s | Weaker by design: 3 s, so that a stall keeps it. A new test requires the search for an edge within 0.5 s. |
| Takeovers, and searches under lasting lateness | Stricter: fewer than 4 of 40 instead of 14, and none instead of two. |
| D2 and latencies | They count from the capture, as before. The simulated wait fell from 55 to 26 ms, which is the measured one behind a long round trip. Behind a short one a real camera waits up to 25 ms longer. D2's note on RTSP cameras was outdated, and is gone. |
| D3, D5 and L5 | They exclude frames only for a camera that replays a trace, which is new. |
| F2, P2, P3 and B9 | F2 is stricter. The others are rewritten with the same conditions, and P2 admits the empty `CLOSE` datagram. |
