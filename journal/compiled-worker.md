# The compiled worker

## Problem

At 8aa761b a core held 2,600 to 5,200 frames/s, and a frame cost about 195 µs, of which the neural head took 73. The new head is a compiled filter of 11 to
15 µs, so NumPy's per-batch calls and the Python loop around AES-GCM would have been most of the time. The goal was 15,000 frames/s.

## Design

Each stage is one Numba pass over a batch: decryption with the replay window, the session checks, the head, the feed's totals, the reply headers, and encryption.
Python handles what is rare: grants, refusals, takeovers and watched cameras. A session may repeat within a batch, so the old splitting into chunks
of distinct sessions is gone, and so are the feed's queue and its lag buffer. A worker gets a version's specification instead of its weights, so loading one no longer pauses it.

CPU microseconds per frame. The first column is an earlier profile of 8aa761b on another machine, so the comparison is rough. The second is `benchmarks/edge_stages.py`
on an idle Zen 3 machine, with uneven traffic.

| Stage | 8aa761b | Compiled |
| --- | --- | --- |
| Receive and send (unchanged code, smaller datagrams, one client socket) | 12 | 4.5 |
| Decrypt and encrypt | 17 | 0.9 |
| Checks, gathering and reply headers | 48 | 0.8 |
| Head and boxes | 92 | 10.8 |
| Counts and reports | 20 | 2.2 |

The stages were rewritten together, because the old ones could not run the new payloads. Only these changes were measured alone, on a shared machine whose speed
varied by 30% between runs, so each is given relative to the head's time in the same run:

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Batches of 300 instead of 150 | Checks and counts | 0.26 | 0.18 |
| Zone occupants in a compiled loop instead of `np.unique` and `np.add.at` | Counts | 0.12 | 0.10 |

Calling `cryptography`'s AES-GCM from a bare Python loop took 3.3 µs per frame, against 1.4 for the whole compiled stage on the same machine. So libcrypto itself gains about
2 µs, and the rest of the old 17 was slicing and the replay window in Python.

## Capacity

Old and new ran alternately on an otherwise idle 32-core machine, with `edge_load`'s search and hold. Up to four trials ran side by side on separate cores. The control process shared the worker's
core. The head was that of 5523421, and the clips came from the detector before its retraining. 8aa761b held for 30 s, and the others for 60 s.

| Frames/s per core | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 8aa761b, uneven; busy | 4,524; 3,242 | 2,616; 4,423 | 5,159; 3,238 |
| Compiled, uneven; busy | 30,544; no result | 32,573; 28,435 | 32,310; 30,922 |
| mosec, uneven, the better of two settings | 9,695 | 11,514 | 11,280 |
| On time at twice the load, with backoff, uneven; busy | 32,481; no result | 32,596; 26,545 | 26,276; 23,476 |
| The same without backoff | 16,748; 14,512 | 13,082; 15,674 | 11,062; 13,142 |

8cda94c and 4673525 were not run.

## What failed

- **Overload.** The goal was 90% of the capacity on time at twice the load. With the devices' backoff, three of five trials reach it, and without it none does. The head is now only a third of a frame's
  cost, so a refusal, which needs the same two system calls and the same cipher, saves little. We guessed that refusals inflate the worker's estimate of a frame's cost, and so its admission limit. Counting each
  as 0.4 frames gave 8,800 and 9,700 frames/s on half a core against 9,100 and 10,000 without, on a loaded machine, and was reverted.
  A model with the real `LoadEstimator` and `OverloadBackoff`, 30,000 frames/s of capacity and a refusal at 0.35 frames, keeps 38% and 83% in the first two seconds and 95% after them. Overload batches of 25 or 50 ms,
  a decrease by 0.55, a decrease interval of 0.4 s and half the rate of increase each gave 94 to 98% after those seconds, and none repaired the first one. No constant was changed.
  The model is too kind. A real edge with a capacity of 32,000 kept 22,853, 26,360 and 27,691 in three trials of 10 s, at a load average of about 28. Its devices withheld 51 to 57% of the frames, and it refused
  only 6 to 7%. So it refuses while it receives less than that capacity. Either the shared core was slower than during the search, or refusals inflate its estimate of a frame's cost; the trials cannot tell which.
- **The busy trial of run 1 stopped with 11 wrong replies of 522**, at twice the load without backoff. A device there can be refused for 2 s in a row. The edge then flushes the head's waiting frames, which the reference replay
  did not do. Inserting that flush into a replay changed later replies on 8 of 12 sequences, so this is the probable cause, although the trial itself was not reproduced. The benchmark now compares replies up to the first such gap.
- **A fixed batch interval of 10 ms** was simpler, but it leaves too little time behind a round trip of 100 ms, and too small batches otherwise. The interval again follows the time that the sessions have left, up to 20 ms.
- **Replaying a recorded release under another sequence number** would decode it with the wrong dither. The generator adds 2^32 per loop, which keeps the dither and the status cells.
- **Numba's cache** ignores constants of other files, so a change of the datagram layout would have run stale code. Function names include a digest of those files.

## Against the first two versions

Each commit ran its own `edge_capacity.py` with trials of 2 s, alternately, on 12 cores of an otherwise idle AMD EPYC machine. The rates
were not held for 60 s, and the machine was not the manual's.

| Frames/s per core | Three runs | mosec beside them |
| --- | --- | --- |
| 8cda94c | 7,505, 6,960, 5,505 | 4,848, 4,685, 3,962 |
| 6d69899 | 44,692, 42,896, 40,456 | 17,296, 16,607, 14,360 |
| 4673525 | No result: its benchmark stopped at mosec, of whose replies it judged 23 to 48% wrong | |
| 732b8d1, with one search step fewer | 38,949, 41,040, 42,882 | |
