# Slots without arrival times

The invariant: whether and when a device sends depends on the pixels only through earlier releases, and on one rounded anchor per connection. [A review](camera-slots-review.md) found four ways around it, each with two runs that differed only in arrival or call times.

| Bug | Cause |
| --- | --- |
| 1081 | The slots were the repaired timestamps, and an arrival time decides between a jump and a gap. |
| 1082 | A slot was bound to its frame, so after a drift only a new anchor could bring them together. |
| 1083 | The slots followed a fit of the timestamps that the device had read, and a backlog loses some. |
| 315 | A slow Python caller got a slot per call. |

The first three have one cause: **the slots moved to the frames.** Now the frames move to the slots.

## A live source

The slots are a grid of the nominal rate. Everything else is on the clean side, where it only chooses a release's list.

| Part | Reads | Reaches the link |
| --- | --- | --- |
| `NominalRate` | The steps between the timestamps as they were sent | As the grid's interval, which changes only if two successive estimates differ from it by over 1% plus their jitter |
| The anchor | The least delay of a connection's first second | Once, in steps of 20 ms, and only if the link has no slot left |
| The frames' phase on the grid | Repaired timestamps | Through requests |
| A move by whole intervals, when the link is over 250 ms off | Arrival times, and the link's latest slot | Not at all: the frames take other slots. |

| Option | Why not |
| --- | --- |
| Trust every forward step, or remove every one | The first fills the token bucket, and the second turns lost frames into drift. Neither closes 1083. |
| A grid in the link alone, whose slots take the nearest frame | The error wraps at half a period. A clock at half speed then has no error and fills every second slot, and one that is 20% slow never locks. A camera at 25 frames/s must also know which frames to detect. These were not built. |
| A move at half an interval instead of 250 ms | The same wrap. The error must keep its sign for the link to learn the rate. |
| A new anchor when the rate changes | It is a second one. The largest request grows to a third of the interval instead, so one request covers a change from 15 to 5 frames/s. |

The cost is a change of the rate, whose new phase the link must now find: up to about ten frames, where the old slots had it from the timestamps.

Wrong guesses, all found on the mock clock:

- **The tolerance can follow the present rate.** After a fall from 15 to 5 frames/s, 3 s of the old slots remain, and each frame took an earlier one than its own. 13 frames missed. A slot now carries its interval.
- **The jitter can come from the rate's window.** A window with two rates looks very uneven, the tolerance grew, and only 52% of a smart codec's frames were on time. It is now measured against the nominal interval, on the clean side.
- **A first-order filter is enough for the phase.** With 15 of 25 frames/s it wobbled by 0.6 ms. One frame in three then asked for another wait, never two in a row, so 24% of the releases held a request for ever. A mean over 24 frames has no wobble for patterns of 2, 3, 4, 6 or 8, and gives 0 to 4%.

## Python calls

Slots that simply run at `fps` are private, but an edge takes six empty slots in nine for a gap, so a program at 5 calls/s would have no counts. The slots therefore follow two noised signals. After the cell of a miss, the next slot comes one period later. Three similar intervals between filled slots become the interval, and requests move it by 8 or 32 ms, or reset it.

On the mock clock at `fps` = 15, 400 calls each. A cell has the share that is on time, and the share of empty slots.

| Caller | Epsilon 32, replies after 10 ms | After 95 ms | Epsilon 8, after 95 ms |
| --- | --- | --- | --- |
| 10 ms between a result and the next call | 100%, 0% | 100%, 0% | 98%, 0% |
| 40 ms | 100%, 0% | 96%, 2% | 98%, 0% |
| 300 ms | 100%, 5% | 99%, 6% | 94%, 30% |
| A camera at 5 frames/s | 100%, 3% | 100%, 2% | 85%, 3% |
| A camera at 1 frame/s | 100%, 26% | 97%, 29% | 53%, 91% |
| Uniform, 100 to 500 ms | 92%, 77% | 51%, 78% | 47%, 75% |

**This is weaker than a slot per call** for the last two rows: they pay for empty slots, and their counts have gaps. A dropped cell looks like a filled slot, so a caller that leaves 14 slots empty is rarely seen three times alike. Passing the real rate as `fps` avoids that. An uneven caller cannot be followed without showing its times.

The first version added a share of every delay to the interval. Steady callers did as well, but an uneven one was on time for 64% and 30%, and one pause of 500 ms made a fast caller late for 61% of its calls. A caller that became fast stayed at 27%: its calls time out and replace each other, so none seemed to wait long. The first waiting call now keeps its time.

## The review's suspicions

| Channel | Change |
| --- | --- |
| One camera's cells delay another's release on the shared thread. | With several cameras, a slot blocks the thread for 1 ms. |
| The end of the plan, and so a backlog, sets the slot of a model change. | It is a fixed number of slots ahead. |
| A file's period comes from a benchmark that other cameras slow down. | A service starts at the file's own rate, and slows down by requests. |

## Timing audit

Commit 073e3b6c, three runs of 80 s with random seeds on an idle machine. None of the 13 cases leaked, at limits of 0.17 to 0.22 bit/s. They now include eight cameras in phase. The control with output leaked 4.95, 0.62 and 0.33 bit/s, and the one without 0.67, 0 and 0. No control has eight cameras, so the audit does not show that it would have found the shared thread's channel.

One live camera with rounds every 15 s missed 30 to 32 of 1,186 slots with real-time priority, 5 to 6 without it, and 2 to 3 without rounds. I did not find the cause. My guess is the rounds' work in the prioritized event loop, which then precedes the reader on their one core.

## Late labels

Under contention, 1 in 7,200 and 1 in 1,125 results had said `offloaded` after 150 ms. Reading the code gave four causes. I did not reproduce them one by one.

- The line was encoded, and could wait for a full pipe, after the check.
- The output's thread derived the capture from `latency_ms` and a later clock reading.
- A Python call was held for 9 ms after its label, and its local result after the deadline.
- Linux gives merged segments the later time, so a frame that had waited in the socket looked younger.

The check now directly precedes the `write` or the return, with 1.5 ms left, and the deadline counts from the earlier of the arrival and the time at which the timestamp made the frame due. What remains is a preemption between that check and the system call, or of the reader.

With a process that takes half of the device's core, round trips of 110 and 118 ms and a reader at real-time priority, none of 2,816 results was `offloaded` and late, although 216 were `offloaded` after 145 ms. Seven local ones were late. On the idle machine it was none of 33,762, and one local result.

The tutorial ran from a fresh clone behind a relay of 90 ms, for 120 s, on cores that other tests shared. It gave 66 crossings without a flag, and 97.0% on time. Its reader had no priority, and read two `offloaded` results after 150 and 153 ms. That run cannot tell the reader's delay from the device's.

## Latency

Commit b4023729 against 2e39289c, alternately, with the prototype's measurement. The table gives the lowest share on time in three runs of 28 s on a lightly loaded EPYC, and the range of their medians. Behind 90 ms the released commit had no frame on time in any of its 30 runs, at medians of 167 to 338 ms.

| Camera | Round trip of 60 ms | 90 ms | 110 ms |
| --- | --- | --- | --- |
| H.264, 5 frames/s | 100%, 96 ms | 100%, 117 to 118 ms | 99.3%, 137 to 138 ms |
| H.264, 10 frames/s | 100%, 95 to 99 ms | 99.6%, 115 to 118 ms | 100%, 136 to 138 ms |
| H.264, 15 frames/s | 100%, 96 to 98 ms | 100%, 115 to 116 ms | 100%, 135 to 136 ms |
| H.264, 15 of 25 frames/s | 100%, 95 to 96 ms | 99.8%, 114 to 118 ms | 99.5%, 135 to 137 ms |
| H.264, 15 of 30 frames/s | 100%, 96 to 98 ms | 99.3%, 116 to 122 ms | 99.8%, 136 to 142 ms |
| H.265, 5 frames/s | 100%, 96 to 98 ms | 100%, 116 to 118 ms | 100%, 136 to 138 ms |
| H.265, 15 frames/s | 100%, 96 to 99 ms | 99.8%, 113 to 115 ms | 99.8%, 133 to 134 ms |
| H.265, 15 of 30 frames/s | 100%, 98 to 99 ms | 99.3%, 116 to 119 ms | 99.8%, 136 to 141 ms |
| H.264, 15 frames/s, without real-time priority | 100%, 101 to 105 ms | 100%, 117 to 121 ms | 98.8%, 140 to 141 ms |
| H.264, 15 frames/s, one frame in 30 is 80 ms late | 96.7%, 108 to 113 ms | 95.7%, 139 to 144 ms | 93.1%, 131 to 133 ms |

One of these runs' 33,762 results came later than 150 ms: a local one, at 151 ms, without real-time priority. Apart from the last row, 0.1% of the frames missed their slot. A busy machine has less margin: there, 86 to 93% were on time behind 110 ms.

At 15 frames/s the median beside 90 and 110 ms is 24.8 to 26.0 ms in H.264, and 22.6 to 24.5 ms in H.265. The runs before these changes had 25 to 32 ms. The limit is 11.

- **One late timer cost 30 replies.** A stall of about 15 ms moved every local result 12 ms forward, to 1 ms before the replies behind 110 ms. That run had 86% on time. The timer now never precedes the expected replies.
- **The wait's margin** fell from 2 to 1 ms, and 0.1% of the frames miss their slot.
- **Steps of 6% instead of 12%** would save about 1 ms more. They raised the share of releases with a request to 12% at 1 frame/s and 31% with a slow clock, so they were dropped.

**Keyframes stand in the way.** On a busy machine a keyframe is ready after 18 ms at the median, and another frame after 11: 3 ms more for its 34 kB on the camera's link, and 5 ms more in the decoder. One frame in 30 is a keyframe, and only 0.5% may miss, so all frames wait for them. Template matching for keyframes would save that, at the price of their accuracy. A later slot for them needs their pattern, which an encoder chooses from the scene. Neither would put one more frame on time.

## B-frames

The mock camera with two B-frames has 61 to 67% `offloaded`, and its check expects 80%. A reference frame's first byte precedes the second B-frame's by 133 ms, and results are in order, so its result cannot come within 150 ms after a wait and a round trip. Two in three is the limit. Releasing in decoding order would need each frame's place in the header, and an encoder chooses B-frames from the scene, so that is a new channel.

## Bug 1001

FFmpeg's H.264 decoder flags a picture that lacks a slice, but only on one thread, since slice threads turn its concealment off. The client now drops such a picture if only the number of slices had ended it. The H.265 decoder gave no sign with any of four option sets. Waiting for the next picture would cost such a camera a period on every frame, to save one partial picture per connection, so that half stays open.

Bugs 753 and 759 stay too. The first concerns Motion JPEG, which this client does not read, and the second is about pixels.
