# Review of the privacy code

A model that wrote neither `privacy/` nor `device/` checked each guarantee of `docs/privacy.md` against the code, and
tried to break it. It covers the code as of the first complete simulation.

## Held

| Guarantee | How it was examined |
| --- | --- |
| The certificate bounds any weights | A second bound, built from shifted kernels and a singular value decomposition, agrees to 1e-4 on 8 combinations of stride, kernel and region. Recomputed from a real run's cells and weights, the cost was at most 0.997 of the charge. |
| A cell reads only its own pixels | 200 random weight sets of the moving-camera network, with scales up to 1e37 and random replies: changing a 13 x 13 region changed no bit of any other cell. None raised an exception or gave a non-finite box, so no weight set turned content into a crash. |
| Noise has the declared distribution, independently across forks | Every sampled release and upload of four runs of 240 to 260 devices passed P3 and P4. |
| The sum carries its noise | Two real sums had standard deviations of 11,570 and 11,629 steps, against 11,588 declared. |
| Nothing else leaves | The decrypted packets of a whole cluster hold no canary and no clean value, and the one leaking device is found. |
| Rounding terms, overflow, the sum of discrete Gaussians | By reading only. Shares have a sigma of at least 22 steps at the largest round, where the correction for such a sum is negligible. |

## Findings

| | Finding | Evidence | Outcome |
| --- | --- | --- | --- |
| 1 | A restarted recording filled the token bucket on frames that the earlier run had released. A window across the restart could hold two bursts. | A real device's first new frame cost the cap, where an empty bucket allows half. | Fixed |
| 2 | Training frames added tokens and spent none, although each round costs them up to one cap. | Reading | Fixed. The checker now counts them in its window bound. |
| 3 | The operator's mask applied to releases, but not to training updates. | Reading | Fixed |
| 4 | Timing is a side channel for a server that chooses the weights. | See below. | See below. |
| 5 | A recording above the fleet's frame rate had a larger 10 s epsilon than reported: 225 caps at 30 frames/s, not 150. Its pace also follows decoding time. | Arithmetic | The rate is scaled, and the pace is a stated limit. |
| 6 | The trust table omitted that training frames have only update privacy, and that this trusts the aggregation helper's store. | Reading | Documented |
| 7 | One reply with a huge round number stopped a run's training for good. | Reading | Fixed |

## The timing channel

The local head is an arbitrary function of the clean frame, and the server chooses it. Weights were built that give no
candidate for a dark frame, and all 56 once a single 13 x 13 region is bright. Decoding the result then took 0.17 to 0.20 ms
or 0.45 to 0.52 ms. The edge decides when that work runs, by timing its reply, and only a release's first transmission is
kept clear of it. Retries, heartbeats and procedure calls are not. The duration was measured on the device; reading it
over a network was not tried. The guarantee covers the bytes that leave, and not sub-millisecond timing.

Subnormal weights were the other idea: they could stretch encoding past the 15 ms release offset. On the AMD processor
used they cost nothing measurable. Processors that handle subnormals in microcode were not available.
