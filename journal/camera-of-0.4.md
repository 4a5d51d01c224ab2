# The camera of 0.4, measured

## The goals

Commit 5eba2379 on a 32-core EPYC, in three runs with 14 measurements side by side. `docs/performance.md` has the table by frame rate.

| Measure | Goal | Result |
| --- | --- | --- |
| Median beside 90 and 110 ms, H.264 at 15 frames/s | 25 ms | 21.3 to 26.8; the prototype's measurement has 22.1 to 31.0. **Marginal.** |
| The same at 5, 25 and 30 frames/s, in both codecs | 25 ms | 21.1 to 35.5, mostly 26 to 30. **Missed.** |
| On time behind 60, 90 and 110 ms at 15 frames/s, lowest | 99.5, 99, 95% | 100, 99.3, 98.3% |
| `offloaded` and late; any result late | None; 1 in 10,000 | 0 and 2 of 61,200 |
| Keyframes 80 ms late, behind 90 ms | 95% | 95.0, 95.3, 95.8% |
| Missed slots of single cameras | 0.5% | 0.14% |
| CPU beside decoding and the small network; the large one | 4 ms | 3.9, 3.4, 3.8; 4.0, 3.4, **4.5** |
| Eight cameras on two cores | 99%, 450 MiB | 99.9, 99.7, 99.8%, at most 322 MiB |
| The same in phase | | **98.5**, 99.6, 99.4%, at most 346 MiB |
| A tenth of a core behind 60 ms | 99% | **54, 94, 93%, and 57, 12, 58% in three more runs** |

The timing audit ran once, for 80 s. None of its 15 cases leaked, at limits of 0.17 to 0.23 bit/s, and its three controls leaked 5.2, 0.6 and 3.7 bit/s.

## Each change

An earlier job compared variants side by side, three times. Its benchmark still collected garbage in the relays' process.

| Variant | Eight in phase, on time | Their link's CPU, ms | A tenth of a core |
| --- | --- | --- | --- |
| Before | 98.9, 99.7, 99.5% | 0.82, 0.85, 0.79 | 93, 87, 94% |
| A shared core defers a keyframe's network until the others' slots; the link moves its timer; two wake-ups fewer | 99.7, 99.7, 99.7% | 0.78, 0.73, 0.71 | |
| Also a wait that weighs late replies against missed slots, in six runs | 99.5 to 99.7% | 0.72 to 0.74 | 76 to 91% |

- **The deferral and the link's timer stayed.** Eight keyframes are ready after about 25 ms at the median. The timer had expired once per frame for a reply that had already come.
- **The weighed wait gained nothing.** On a busy Xeon it only exchanged timeouts for missed slots.
- **The two wake-ups** were the result's timer and the stream reader's task. I had estimated 0.3 ms. One camera took 3.4, 3.7 and 3.6 ms beside decoding and the network, against 3.5, 3.3 and 3.8.

The last two are in `experiments/camera_wait/`.

## What stands in the way

- **The median follows the second slowest of 300 frames.** A typical frame is ready after 10 ms, but about one in 150 after 22 to 27. At 30 frames/s most of those were already 12 to 17 ms old before their detection. The earlier guess, an unused keyframe, is wrong: the traced runs used every keyframe. Timers on a busy Xeon showed no burst of the device's own CPU time or of its garbage collection, so the rig or the host is the suspect. Leaving more frames uncovered would lower the median and the share on time, and the share matters more.
- **A tenth of a core is on a cliff.** The device needs 5.1 to 5.9 of its 6.7 ms. The four bad runs, at 5.5 ms or more, lost most frames to timeouts. Probably the wait had grown to cover the late frames. The cliff is not new: side by side on the busy Xeon, 9908dcd4 had 36, 59 and 0%, and this code 47, 76 and 0%.
