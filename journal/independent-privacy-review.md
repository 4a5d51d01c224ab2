# Independent reviews of privacy

## Release 0.3

A model that wrote none of the code reviewed commit `8bd3598` under default settings, with attention to the changes since
`311fa27`. It looked for what [the review of the decoy release](decoy-release-review.md) had not checked. The footage is from
intel-iot-devkit/sample-videos. The runs had four cores of a machine with a load of 30 to 65.

### Faults

| Fault | Evidence | Remedy |
| --- | --- | --- |
| The norm of 500 counted from the last approved model. Three routine approvals reached 1,275, the norm that had revealed 97% of faces. | A test in which 450 and then 900 were signed | The norm counts from the base weights, or from the approver's last own file. |
| With `--feed-output`, a device waited at its end for the feed's frame of the last offloaded result. A missed tick is never offloaded, so the servers could learn without noise whether one chosen tick was missed. | A test. The state machine's twin test had compared only the type of an outcome. | The device waits for the last release that the edge has served. The twin test compares that. |
| The manual said that the approval key is on no server, but `init` and `up` leave it beside the servers. It also did not list the digest of a file's first images as unprotected. | Reading | The manual says both. |

### What held

- **Encoding.** The rewritten cell encoding equals that of `311fa27` on 50,000 frames with NaN, infinite and outlying states.
- **The bound.** `measure_epsilon.py` gave 7.92 at epsilon 8, within 7.73 to 8.12. Higher levels are too rare to sample.
- **The sampler.** Of 16 tests of independence, one had p below 0.005: adjacent decoys at epsilon 8. On five times as many new releases, their rate was 1.0006 of the expected one (p = 0.91).
- **Levels.** On an RTSP stream, a separate copy of the controller's rule predicted 1,602 levels with 23 changes from the payloads and replies alone. It missed only the first, which the empty token bucket limits.
- **Times.** A secret bit switched each frame of a 720p RTSP stream between 6.1 and 1.6 boxes. In 1,773 releases, the time had p = 0.33, `remaining_ms` 0.73 and the level 0.39. Planted shifts of 0.05, 0.1 and 0.2 ms had 0.29, 0.03 and 0.005.
- **Replies.** 6,000 replies that overlap the clean boxes raised no error in the fusion or the results. An error would be an uncharged bit.
- **`dpsplit audit`** without options took 123 CPU minutes, and [its page](../docs/audit.md) has the rates. With one appearance per scene, `known_secret` had 62% to 78% in 5 minutes; with the default three it has 47% to 71%.
- **`dpsplit audit --timing`** found no leak in its six cases, at limits of 0.22 to 0.28 bit/s. One control leaked 3.0 bit/s. The weaker one, which leaks 0.5 bit/s in 120 s, was not detected in 60 s at this load.
- By reading alone: the reserve's timer and the unsent cost depend only on ticks and levels. Downloads and takeovers depend only on replies and clocks.

### Close faces

`attack_close_faces.py` ran twice, with other secrets; the second run added the control, and selects a person's candidates
more smoothly. Chance is 14.3%. The standard error is 1.1 points in 10 s, and 2.5 in 50 s. A stay repeats 4 s of video.
The pasted faces are smaller than some heads, and keep their own lighting, which helps the attacker.

| The attacker has | 10 s | 50 s |
| --- | --- | --- |
| Releases of the same faces on other people | 16.0%, 16.8% | 21.9%, 21.9% |
| The exact video | 16.0%, 18.5% | 21.9%, 24.0% |
| Also the secret | 17.8%, 18.2% | 23.0%, 16.3% |
| Control: the first attacker, and sides that move by up to 5% | 63.9% | |

The secret adds nothing here, so this linear attacker is limited by its 2,400 training releases per face, and its rates are
lower estimates. A face moved its box by under one pixel for six people. The detector merges the seventh with her neighbour.

| `reconstruct_faces.py`: variance explained, of all and of the details | Man | Woman |
| --- | --- | --- |
| Payloads of `dpsplit detect` | 0.5%, 0.0% | 2.4%, 0.7% |
| The device's clean boxes | 2.8%, 0.0% | 6.7%, 0.0% |
| Control: the picture in four boxes, through the mechanism | 2.3%, 26.9% | 31.3%, 30.5% |

The man's control fails on the total variance, so only his details count.

### Left open

A board that decodes a live stream too slowly still changes its ticks, outside any epsilon. Plates, driving cameras,
training updates and hostile coefficients were not attacked again.

## Release 0.2

The text mask, pooling, reference, resize, sampler and payload had changed, partly for speed, and `dpsplit audit` uses
synthetic faces. A model that wrote none of that code read it against the proof, and wrote the scripts in
`experiments/privacy_review/`. The bound holds. The documents' attack rates were too low in three cases.

### The bound

`check_bounds.py` runs two neighbouring source videos through the resize, the encoder and the mechanism. It records
every operand of a noise addition, and gives the second run the first one's noised values, so the sum is that history's
exact rho. It draws the source size, face sizes, mask, profile, frame rate (0.5 to 15), gaps and hostile weights.
Seeds 0 to 2 ran, the last with the final weights.

| Largest loss / stated bound, 24 pairs each | One frame | 10 s | 60 s |
| --- | --- | --- | --- |
| Fixed | 0.696 | 0.572 | 0.113 |
| Driving | 0.400 | 0.466 | 0.501 |
| Stationary | 0.010 | 0.004 | 0.009 |

- Random pairs are not worst cases. So the script also tries a region at every row, one phase of it, and stripes in it. They reach 0.998, 0.85 and 0.89 of their shares.
- Control: with divisors of two thirds, a ratio of 0.56 becomes 1.27.
- In 240 geometries, no masked source pixel changes the networks' input, and each of 24,000 faces fits one region.
- `check_hostile_weights.py`: 60 sets of extreme weights per camera type, with random replies, mix no pixels and raise no error or warning. An error would end the session, and so be an uncharged bit. CPU time per frame varies from 3 to 22 ms on a loaded host, against a lead of 40 ms.
- The epsilon table agrees with `dpsplit budget plan` for all profiles, and with `compute_camera_guarantees` for each camera type. With PETS's sizes by row, a plate has 9.9 and 429.

### What leaves the device

- `compare_headers.py`: under a head of constant output, PETS, gray and random frames give identical headers (apart from `remaining_ms`) and sizes, for both camera types. Median intervals are 16.6 to 16.8 ms. One gray run had 29.5 ms while a test started on the same cores; the period comes from a benchmark at the start, and a repeat had 16.6 ms. This is coarser than the timing audit, which was not repeated.
- The payloads' noise is 0.99 (fixed) and 1.07 (moving) deviations after the quantiser, with a covariance of at most 0.004 between releases.
- `dpsplit serve device` ran on PETS against `dpsplit up`, under strace. It wrote only its outputs, its grant and its frame limit. The deployment's files and logs held none of 491 sampled byte strings of pixels, clean values, device boxes and unkeyed digests. The search found the boxes in `--output`, and the clean values in the capture. No round ran.
- **Fixed:** a device logged the count of nonzero values in its clean update, which a server's weights control.

### An attacker who knows every other pixel

The 100 heads are frontal detections in Open Images photographs, with their own lighting. About 4 are false detections,
and a few are drawings. They are pasted into a lossless video at the input's size, and `dpsplit detect` runs on it at
`balanced`. A replay of the encoder reproduces its clean values exactly, and gives each candidate's. The attacker also
gets the device's noised statistics. "Expected" is the optimal test's rate over all secrets, without the quantiser.
"Rank" is the true candidate's mean rank from the captured payloads: 50.5 by chance, or 18.5 for a plate's character.

| PETS, walking people, 19 appearances of 10 s | Expected | Rank | No noise |
| --- | --- | --- | --- |
| Sizes from `calibrate`, each head with its outline | 1.9% | 39 | 100% |
| Ground sizes, one outline for all heads | 2.1% | 49 | 100% |
| Ground sizes, own outlines | 3.4% | 35 | 100% |
| Ground sizes, heads fill the region: one outline; own outlines | 2.8%; 5.4% | 48; 23 | 100% |
| The last with a hostile encoder | 5.4% | 24 | 100% |

A fixed camera releases a silhouette, so outlines matter more than faces. The synthetic audit's 2.5% misses that.
With the final head, the three rates with own outlines were 1.9%, 3.3% and 5.3%.

| ETH Bahnhof, 8 appearances of 10 s, at the cap | Frames driving | Expected | Rank | 5 minutes, extrapolated |
| --- | --- | --- | --- | --- |
| Head, packaged weights | 99% | 2.5% | 45 | 29% |
| Head, random encoder | 79% | 24% | 10 | |
| Head, random encoder and projection | 100% | 52% | 2.1 | |
| The same, 20 appearances | 61% | 32% | 16 | 99% |
| Head, trained by `train_hostile_encoder.py` | 79% | **95%** | 1.0 | 100% |
| Plate, packaged weights | 100% | 5.0% | 9.8 | 30% |
| Plate, random encoder and projection | 100% | 20% | 11 | 99% |

All are 100% without noise. The training takes 30 s on one core, with other crops and another video. The same weights
on a fixed camera, which never counts as driving, give 1.0% for heads of 32 pixels, and 20% without noise.

The audit's hostile weights kept the model's projection. With a random one, its figure rises from 8.5% to 19%.

`measure_fixed.py measure-still` releases 6 minutes at the cap in one process, with four lasting subjects where most
people pass. Each cell is one subject's expected rate, and its extrapolation to 60 minutes. The true head decides what
the text mask covers, so repeats vary widely, and single ranks from payloads (1 to 78) confirm little.

| Video; largest change that counts as light | Still head | Head that sways by 1 pixel | Worse plate |
| --- | --- | --- | --- |
| Zara 1; 40, as a gain | 1.4% (2.9%) | 1.7% (4.7%) | 2.8% (2.8%) |
| Zara 1; 12; hostile encoder, plate contrast 55 | 6.5% (32%) | 1.5% (3.5%) | 2.8% (2.8%) |
| Hotel; 40, as a gain | 12% (63%) | 30% (97%) | 2.8% (2.8%) |
| Hotel; 40; plate contrast 55 | 28% (88%) | 15% (74%) | 3.3% (5.2%) |
| Hotel; 12 | 12% (47%) | 19% (78%) | 3.4% (5.1%) |
| Control: no text mask, 2 minutes | 5.3% (44%) | 11% (88%) | 5.2% (32%) |

A gain exaggerates changes on a dark background, so later runs add the change. I first took the heads' rates for that
artefact, but they remain with the strictest occlusion. The text mask protects plates, and not faces.

### Scenes

- The mean of 6 minutes of a fixed camera is a map of activity. Its correlation with the scene is -0.14 to 0.32, also without noise. Pooled raw pixels give 0.60 and 0.88.
- A ridge regression from one driving release explains 21% of the variance of held-out Cityscapes images, and 63% without noise.
- The moving mechanism took 2 of 14 fixed videos for driving, in 90 of 377 and 13 of 1,394 frames.

### Left open

Both large rates are within the stated epsilon, and the documents and `privacy-report` now give them.

- **Chosen weights at a driving camera.** A device could pin its encoder and projection, as it does its graphs. That would end rounds, which train that encoder, and imports of trained models. A test of the weights on sample faces is not sound, since a reply can switch the encoder's function. Neither was built.
- **A face that stays.** A mask on lasting activity would also hide waiting people and busy crossings. It was not tried.
