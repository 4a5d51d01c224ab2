# A full device on a weak board

## Problem

The targets are 3 ms of CPU per frame beside decoding, and 99% of a 640 x 360 stream on time with a fifth of a core.
A fixed camera took 17.5 ms, and offloaded half of its frames or fewer under that limit. Every figure here is from a
32-core AMD EPYC virtual machine at load 17 to 41. Unchanged code varied by 45% within ten minutes.

## Roofline

Other processes evict the caches between two frames. After a pause of 20 ms:

| Operation | Microseconds |
| --- | --- |
| A wake-up from `select` | 98 |
| Each of ten different NumPy functions on 8 values | 27 (3 warm) |
| The same function again | 2.5 |
| Reading 1 MiB | 190 (22 warm) |

A frame needs about 10 wake-ups in two processes, 3 MB of planes and weights, 0.6 ms (fixed) or 1.7 ms (moving) of warm
network time, and some 40 different library functions. That is 3.3 to 4.4 ms before any logic of ours. The link process,
which sees no pixel, takes 2.0 to 2.6 ms: 60% in the interpreter, 20% in the kernel. So this design cannot reach 3 ms on
a loaded host.

## Adopted

Microseconds per frame, from CPU timers inside `dpsplit serve device`, or around one function after a pause ("alone").

| Change | Before | After |
| --- | --- | --- |
| Resizing planes, with a whole number of source pixels per input pixel; fixed | 3,670 and 600 page faults | 260 |
| The same, moving | 920 | 600 |
| Converting colour to planes for that, with one more copy | 310 | 370 |
| Masks as rectangles, not `np.where`; fixed | 590 | 130 |
| The text mask's noise once per 16 frames | 420 | 120 |
| Pooling only the nonzero blocks | 550 | 460 |
| One noise value without arrays, alone | 254 | 86 |
| One frame's boxes merged in plain Python, alone | 512 | 282 |
| Results without NumPy, through msgspec | 440 | 330 |
| Planes as the input of the moving graphs, and one output convolution | 3,070 | 3,180, without the interleaving before them |

The batched merge also took 4.7 ms for 192 stacked boxes, which hostile weights could cause. The last row gained nothing
measurable. A decoder loop without futures, `mallopt`, skipping the padding and fusion with unmerged candidates were not
measured apart.

We expected that sampling would cost accuracy against the box filter. The device's mAP50:

| Resizing; local detector | PETS | `hall` | `car_park` | `freeway` |
| --- | --- | --- | --- | --- |
| Box filter; frame and mirror image | 0.882 | 0.952 | 0.805 | 0.657 |
| Sampling; frame and mirror image | 0.888 | 0.947 | 0.833 | 0.657 |
| Sampling; frame only | 0.875 | 0.926 | 0.817 | 0.628 |

The head's lagged boxes on PETS went from 0.808 to 0.816, as means of 24 noise draws.

## Rejected

| Attempt | Measured | Why not |
| --- | --- | --- |
| No mirrored pass | About 500 less | PETS falls below 0.88. |
| Alternating the orientation, and merging with the previous frame at half the score | PETS 0.883 | Stale boxes for fast objects, for 5% of a frame |
| FFmpeg's point scaler to planes | 790 alone, against 670 | Slower |
| OpenCV's nearest neighbour and `split` | 630 alone, against 325 | Slower, and 173 MiB |
| The pixel encoder's weights as constants | 100 less | A session per version |
| Noise from a quadratic estimate of the inverse CDF, in 32 KiB | 367 to 439 alone | The guess that table misses dominate was wrong. |
| Noise from one fused table entry per value | 338 to 300 alone; 43 to 47 warm | Harder to review, for no gain |
| Box merging with a dense overlap matrix | 486 alone | Plain Python is faster. |
| The selector's own list of keys | 101 to 88 alone | Under 1% |

Not built: fewer wake-ups of the link, since each one separates a release's time from the pixels; and a plain int8 local
network for moving cameras, which needs training. Its 142 float nodes take 2.1 ms alone, and the fixed one's 21 take 0.55.

Two start-up costs stay. A file's second digest finds the frames that release 0.1 already sent. Merging the packaged
networks takes 23 ms, and only without a stored model.

## Result

`benchmarks.device_cost` on Debian's Python, alternating, in ms per frame beside 1.1 ms of decoding:

| Camera | Before | After | Offloaded with a fifth of a core: before | After, five runs of 40 s |
| --- | --- | --- | --- | --- |
| Fixed | 17.3, 17.9, 17.5 | 8.9, 8.6, 9.7 | 51% | 95.5%, and 99.8% four times |
| Moving | 11.6, 10.8, 10.6 | 9.7, 9.3, 9.6 | 96% | 99.8% to 100% |

The run at 95.5% had 7 late results at load 34; its cause is unknown. Release 0.1's moving camera, with one process and
a smaller network, took 8.2 ms in one run on an interpreter without profile-guided optimisation.

We expected an idle host to halve these. On an idle Zen 3 virtual machine without VNNI, with a test pattern, a fixed camera
went from 12.1 to 15.4 ms down to 7.5 to 9.0, and a moving one from 8.3 to 10.2 down to 6.8 to 8.5.

The timing audit, at 180 s per case on two cores, found nothing at 0.09 bit/s in its six cases. The controls leaked 6.2
and 2.3 bit/s.

## ARM64

With the method of [arm64-device.md](arm64-device.md), a whole installation takes 428 MiB, and one from
`deploy/device-requirements.txt` 315 MiB. The latter enrolled, and ran `detect` on PETS against x86 servers:

| mAP50 | Emulated Cortex-A72 | x86, same deployment |
| --- | --- | --- |
| Device | 0.888 | 0.888 |
| Feed's tracks | 0.816 | 0.814, 0.828 |

All 795 frames reached the feed. Only 12 results were on time, because of the emulator's speed. Of a moving camera's
1,021 boxes in 60 frames, 97% were within 2 pixels of an x86 box.

## With one network for all cameras

That network raised a frame to 12.2 to 13.5 ms with decoding, and a fifth of a core allows 13.3 ms. A sampling profile of
`serve device` on PETS, in ms: network 4.5, link process 1.7, decoding 1.0, warp 0.8, motion input 0.7, emission 0.6,
stillness 0.5, colour and resizing 0.5, boxes and fusion 0.45. No operator takes over 11% of the network, whose 524 MMAC
run at about 120 GMAC/s. A warm call is only 8% faster than a cold one.

| Change | Effect by itself | Kept |
| --- | --- | --- |
| A graph of variable height, which omits the padding | At 16:9, network and motion input: 6.55, 5.72, 5.56 to 5.19, 4.83, 4.95 ms. Mean mAP50 of nine 16:9 cameras: 0.690 to 0.695, at worst 0.011 lower. Nothing at 4:3. | Yes |
| The warp's gains as uint16, and `take` with `clip` | 1.13, 1.24, 1.22 to 1.03, 1.11, 1.01 ms alone; identical output | Yes |
| `stack_blocks` by `concatenate` | 305 to 132 microseconds warm, but 440 to 490 cold | No |
| Repeating the last candidates on every second frame | Mean mAP50 of those frames on 14 cameras: 0.72 to 0.62; `freeway` 0.91 to 0.47 | No |
| Extrapolating them | 0.72 to 0.68; `freeway` 0.81, PETS 0.92 to 0.85. On slow scenes it is up to 0.04 below repeating. | Only under overload |

These accuracies are offline replays of each camera's first 700 frames. Their background model saw every frame, whereas an
overloaded device's sees only the frames with the network. The feed's accuracy and the audit's attacks were
not measured with extrapolated frames. Their candidates are a continuous function of two earlier frames' candidates.

`benchmarks/real_footage.py`, one run with and one without the padding:

| mAP50 | `car_park` | `overhead` | `hall` | `aisle` |
| --- | --- | --- | --- | --- |
| Device | 0.968 to 0.967 | 0.736 to 0.765 | 0.986 to 0.975 | 0.751 to 0.733 |
| Tracks | 0.884 to 0.904 | 0.696 to 0.743 | 0.905 to 0.944 | 0.608 to 0.607 |

### Overload

An overloaded device ran the network even on frames that had already lost their ticks, so it never caught up. Also, a
frame took a tick that was due in 7 ms although its detection took 10 ms. The link now requests a live frame 200 ms ahead,
and a frame skips each tick that is due sooner than the longest recent detection. The fraction of frames with the network
follows `OverloadBackoff`. All of this happens before the noise, and changes no time or header.

| Signals that lower the fraction; one run of 40 s each, at loads of 62 and 22 | On time at 0.2 cores | At a lower quota |
| --- | --- | --- |
| A skipped tick | 94.3% | 59% at 0.12 |
| Also a missed tick or a late result | 99.3% | 94.8% at 0.14 |

The first guess failed because a saturated quota delays replies long before a tick is skipped. The kept version also counts
a stall of 0.6 periods inside a detection. Alternating runs, of 60 s with a quota and 20 s without, at loads of 12 to 39:

| Measurement | Before | After |
| --- | --- | --- |
| On time at 0.2 cores | 96.9%, 80.3%, 68.5% | 99.8%, 99.8%, 100% |
| On time at 0.14 cores | 1.2%, 5.5%, 4.7% | 98.0%, 98.8%, 98.9% |
| ms per frame beside decoding, without a quota | 12.7, 11.5, 12.0 | 11.1, 10.8, 11.3 |

The goal of 6 ms is missed. The work outside the network alone takes 7 ms, in parts of at most 1 ms and the link. No
processor without VNNI was available, so the lower quota stands in for it.
