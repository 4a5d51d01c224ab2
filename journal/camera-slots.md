# Slots in place of ticks

This supersedes the tick schedule in `camera-state-machine.md`, `device-timing.md` and `bug-982-one-tick-late.md`.

[Slots without arrival times](slots-without-arrival-times.md) has since replaced the predicted timestamps and the rules for Python calls.

## Problem

An RTSP camera at 15 frames/s spent 111 ms of its 150 on the board, of which 9 were work. Behind a round trip of 60 ms no result was on time, while 99% said `offloaded`, because the label did not count the 67 ms for which FFmpeg held a frame. A relay that timed each frame's first packet showed this. It is now `benchmarks/camera_latency.py`.

The rest of the wait came from the design. The link asked for a frame, the frame waited for that tick, the release left 15 ms after it, and six classes estimated where the ticks belonged. A frame that missed its tick took the next one, so a camera could stay one period late for minutes.

## Design

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Who knows the slots? | The camera's process plans them 2.5 to 3 s ahead from timestamps, and sends the list. | The same grid arithmetic in both processes, as in the prototype. It needed deferred grids and a pause rule. A list simply runs out when the source stalls, and a backlog extends it by 30 s. |
| Cells depend on the release's sequence number, through the dither. Who encodes them? | The link, from at most ten jittered boxes, before the fixed time of the send | Announcing sequence numbers ahead, which is the old request again. Sequence numbers that follow the slots, which would alias with the status interval when every second frame is rate-limited. |
| How does the offset move? | Each frame carries the timing that it needs, as a clean value. The link turns the difference into a status cell, and applies it when two noised releases hold it. | Requests chosen in the camera's process. It needs the link's state back, and a frame that misses its slot carries none, so the prototype also raised the offset after misses, without a limit. |
| What does the link state as the deadline? | Requests move the predicted capture and the wait separately. | One offset, from which the link cannot tell how much of the deadline is left |
| A slow clock | The link learns the rate from the shifts that have passed the noise. | A ratio from arrival times, which showed the keyframes' sizes (bug 815) |
| Files | A fixed rate, 16 frames of lookahead, and a request when fewer than four wait | Slowing down after eight misses, which lost those frames, and needed a further cell for repeated ones |
| Python calls | The old rules, on the new path | Free-running slots. A caller that waits 60 ms for a reply would miss every second one. |
| Overload | A token bucket of the reader's time outside its wait for data | Missed ticks and late results, which a slow link causes too |

## Where the time goes

One camera, H.264 at 15 frames/s, in ms. The old column is from the measurement that found the problem. Phases of the new one are medians on a busy machine, and its totals are from an idle one.

| Phase | Ticks | Slots |
| --- | --- | --- |
| Held by FFmpeg | 67 | 0 |
| Transfer, decoding, digests, detection and cells | 9 | 9.6 |
| Waiting for the tick or slot | 11 | About 12 |
| From there to the send | 17 | 1.8 |
| An idle edge, the return and the result | 8 | 2.5 |
| Total beside a round trip of 110 ms, median | 111 | 25.3, 28.4, and 26.3 in H.265 |
| The same at p99 | 121 | 26.1, 29.2 and 27.4 |

The limit is 11 ms: the work of a typical frame, and an idle edge. A slot cannot depend on its own frame, so the wait must cover the slowest frames that should not miss. Those are the keyframes, which are ready after about 20 ms, about 8 of them transfer and decoding. The wait is that, plus a margin of 2 ms and up to 12% from the steps of the requests. **That is what stands between 26 and 11 ms.** A later slot for predicted keyframes would remove about 9 ms from the other frames, but an encoder's keyframes depend on the scene, so their pattern would have to pass the noise too.

On time behind 60, 90 and 110 ms: 100, 100 and 100% in both idle runs. `docs/cameras.md` has the other rates. Of about 7,900 frames of single cameras without B-frames or late keyframes, 11 missed their slot and none had a late result. That sample cannot show 1 in 10,000.

## Each change

Single runs of 15 to 30 s, on a machine whose other cores were busy, so the differences are rough.

| Change | On time behind 90 / 110 ms | Median beside 90 ms |
| --- | --- | --- |
| Slots, with the new RTSP client | 64 / 0% | 45 |
| YUV planes go to the detector | 99.6 / 0% | 37 |
| The event loop and the output's thread have real-time priority, and the wait leaves time for the slow replies instead of the mean one | 99.1 / 63% | 38 |
| Fewer messages and fits, over a longer run | 100 / 94.7% | 42 |
| An idle machine | 100 / 100% | 25 and 28 |
| The same without real-time priority | 100 / 94.9% | 32 |

## Wrong guesses

- **Only the link needs priority.** Behind 110 ms a reply arrives 133 ms after its capture, exactly when the frame after the next is detected. On one core the result waited for that, the timers looked 8 ms late, and the local result started so early that no reply counted. The thread of the results now has priority 1, below the link's 2, since its work depends on the boxes.
- **Overload is the detection's duration plus the thread's other CPU time.** A starved thread waits for its core in the decoder too. Eight cameras fell 2 s behind without skipping a frame. Elapsed time minus the wait for data counts that.
- **The least delay is robust.** Frames that queue in the socket share the kernel timestamp of the first, so one of them seemed a period early. The predicted capture followed it for 3 s, and the wait stayed at 116 ms for 20 s. Such frames no longer enter the minimum.
- **A lower frame rate should be followed at once.** With a lead of 3 s, a camera that alternates between 15 and 5 frames/s every 3 s was followed in antiphase, and 70 of 120 frames had no slot. The grid now stays for 10 s while the intervals are its multiples, and all 120 have one. A first attempt kept the previous fit, which could be that of a mixed window: 28 of 120.
- **A label at delivery is final.** Two of 1,125 results were written late after a stall of the output's thread. That thread now checks the time again.

## Drifting clocks

`tests/device/test_slot_schedules.py` runs the schedule through the mechanism on a mock clock. These are two minutes at 15 frames/s and epsilon 32.

| Real time per source time | On time from 2 / 20 / 80 s of the source on | Releases with a request, in the second minute |
| --- | --- | --- |
| 0.9999 to 1.001 | 100% | 0.2 to 0.4% |
| 0.99 and 1.02 | 99 / 100 / 100% | 4 to 6% |
| 1.2 | 87 / 100 / 100% | 15% |
| 2 | 48 / 57 / 100% | 17% |

Windows that last until a shift occurs cut the first row from 1.8% to 0.4%. A clock at half speed converges slowly, because a request moves the slots by at most 32 ms. The ticks followed it directly, through a channel outside the noise.

## CPU

The goal was 4 ms per frame beside decoding and the network, and **it is missed**. On the idle machine one camera takes 10.3 to 12.2 ms and its link 1.2 to 1.5. `benchmarks/device_cost.py` gives the large network 7 ms of that there, and decoding 0.8. In its three runs that left 3.6, 4.7 and 5.5 ms, and with the small network about 4. With eight cameras the link takes 0.8 to 1.0 ms per frame, and `benchmarks/link_cost.py` runs its core in 0.02 ms. So the cost is cold caches: at 15 frames/s every stage starts from memory, and a profile has no peak.

| Stage, on a busy machine | ms |
| --- | --- |
| The detector around the network | 1.9 |
| RTSP, digests and the schedule | 1.1 |
| Boxes and objects | 0.4 |
| Passing the frame to the link, and its answers | 0.7 |
| The output's thread | 0.6 |
| Event loops and wake-ups of the camera's process | About 1 |
| The link | 2.4 to 3.0, a third of it in its selector |

Planned slots now travel in batches, a slot's start travels with its outcome, and an exact fit is not repeated. None of those gains was above the noise of that machine. What would help is fewer Python objects per frame, as in one compiled step from the reply to the line of JSON.

## Counts

The tutorial's deployment ran for 80 s behind 90 ms on a busy machine, once per version, with two lines across the same footage. The slots counted 17, 24, 23 and 25 crossings without a flag, and 99.2% of their results were on time. The ticks counted 18, 23, 26 and 24, with `weak_tracks` for 24 s, and none was on time. The footage has no labels for those lines, and the detector's kernels differ too.

One of the slots' 1,125 results was read 155 ms after its first byte although it said `offloaded`. The label precedes the write by design, and the benchmark's reader shared busy cores, so the cause is unknown.

## Timing audit

One run of 80 s on the idle machine, with both processes of a device on one core. None of 11 cases leaked at a limit of 0.2 bit/s: live, file and API with and without real-time priority, and eight cameras with and without it. The control with output leaked 5.9 bit/s.

The control without output leaked nothing in that run, where it used to leak 0.5 bit/s. Its leak had come from suppression in Python, which is now compiled. It now also converts its results in the loop, and leaked 0.21 bit/s in 150 s on busy cores.

The API missed 5% of its slots in that run. Its detection had 25 ms from the previous result, where the ticks had left 37. It now has 36. On busy cores and with training it still missed 4.5%, so the gain is unconfirmed.

## What remains

- Eight cameras on two cores, behind 90 ms: 97.6% on time when their frames are spread, and 43 and 50% in phase, with 417 MiB. Those runs precede the choice of the small network by the number of cameras; `docs/multiple-cameras.md` has the later ones.
- The overload control counts only the reader's thread, which is about half of a small-network device's CPU time. Under a quota of a tenth of a core the whole device saturates before enough frames skip, and about 1% are on time. A lower threshold would make eight cameras in phase skip, and one that follows late results would let a slow link pass for a slow CPU again.
- With two B-frames, a third of the frames leave the decoder after their deadline. They are released and labelled truly, and the log names the setting.
- Bugs 753 and 815 keep their reconnection halves. Telling a slow clock from a slow link still rests on the median interval.

## The finished path against 2e39289c

Commit 1d99da1d and the released one, alternately, three runs each on an idle machine. The prototype's measurement ran unchanged: H.264 at 15 frames/s, 15 s per round trip, and a clock outside the device.

| Round trip | On time before | On time now | Median before | Median now |
| --- | --- | --- | --- | --- |
| 60 ms | 0, 0, 0% | 100, 100, 100% | 177, 180, 180 ms | 99, 95, 98 ms |
| 90 ms | 0, 0, 0% | 99.1, 100, 100% | 215, 217, 217 ms | 116, 118, 118 ms |
| 110 ms | 0, 0, 0% | 99.6, 99.1, 100% | 214, 217, 217 ms | 142, 137, 135 ms |

None of the 2,025 new results was late. Beside 110 ms the median is 25 to 32 ms, against a goal of 25. Both processes together took 12.2 to 15.4 ms of CPU per frame, against 14.8 to 18.5, and 400 MiB against 280, which is Numba.

## Constants of the finished path

| Subject | Value |
| --- | --- |
| The link's wake-ups | A wait for a core or its caches could reveal how busy the camera's process is. So they are delayed at random: by up to 0.5 ms with real-time priority, 2 ms without it, and 40 ms for TCP events. |
| The wait behind a long round trip | It covers all but one of the last 300 frames, as far as 95% of the results stay on time. |
| Behind a short one | It grows by up to 25 ms, and covers late keyframes too. |
| A correction | It takes the place of one box in about two releases, and needs a device that is offloading. |
| A local result | Without a reply it starts 2 to 14 ms before the deadline, by the delays that the board's timers have shown. |
| `--feed-output` | Lines after a lost release wait for up to 3.5 s, and frames outlast a feed outage of 20 s. The device starts to offload once the edges forward its frames, or after 5 s. |
| A file | A run reserves 20 s of it ahead, which a later run labels `repeated_frame`. |
