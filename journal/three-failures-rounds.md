# Rounds under the brief's three failures

**Question:** Do the promises on rounds hold with 1,700 devices on the edge that dies, and while a tenth of a fleet cannot upload?

## The three failures

`three_failures.toml` has 2,500 devices, 1,710 of them on the edge that is killed. The scenario is written for 32 cores, and only a few cores of a busy machine were free. So both runs had `fps = 1` and `precomputed_fraction = 0.99`, with the faults and the 30 s rounds unchanged. They precede the fixes of bugs 788 to 790.

| Figure | 5 cores, at 2e7aea8 | 9 cores, at c7a09ed |
| --- | --- | --- |
| Violations of 32 safety conditions | 0 | 0 |
| Rounds that committed | 4 of 5; one had 99 uploads | 5 of 5 |
| Devices in a sum | 212 to 236 | 266 to 1,230 |
| The sum's noise in grid steps, of 11,585 declared and 8,192 required | 11,513 to 11,636 | 11,517 to 11,620 |
| Uploads that were sent again | 1,409 | 5,868 |
| Frames that the simulator skipped | 46% | 32% |
| Frames that were offloaded | 3% | 23% |

Both runs missed D5, L1, L2, L3 and L5 by far. They show safety under overload, and nothing about recovery times. The unchanged scenario still needs a run on 32 free cores.

## A tenth that cannot upload

The script of bug 502 runs 290 devices against real servers, with `max_invited_count = 220`. With 30 `strict` devices, and again with 30 that had no video, six of six rounds committed with 220 devices each. Each case ran once.
