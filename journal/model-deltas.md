# Model deltas

## Problem

In the [three-failures run on 23 machines](real-machines.md), models were about 85% of the bytes that devices received. We had
assumed that a round changes 32 kB of a 620 kB file. That was wrong: each version also carries a new preconditioner of 60 kB, so
91 of 681 kB change. For the same reason, the "at most" of `budget plan` was 9% too low.

## Options

| Option | Result |
| --- | --- |
| Send the changed tensors by name | Not built. It also covers the first round, whose file grows, but the device must serialise the file again to check its digest, so a safetensors upgrade on one side could break updates. |
| A compressor with the old file as its dictionary | Not built. zlib's window is 32 kB, and zstd would be a new dependency on every camera. |
| XOR of the two files, then zlib (chosen) | About 3 ms once per edge and version, and 2 ms to expand on a device. It needs files of one size, so the first round on a base model is sent whole. |

An edge keeps one delta, from the version that it served before. The device checks the signed digest of the result, and expands
no more bytes than its own model has.

## Result

`replicated.toml` without faults: 270 devices, four downloaded versions, of which the first is whole. Old and new ran alternately on
five saturated cores.

| | Whole files | Deltas |
| --- | --- | --- |
| Received per device, kB/s | 54.9, 54.9, 54.9 | 19.1, 19.1, 19.2 |
| Edge CPU, s | 30.0, 31.9, 33.6 | 30.9, 33.1, 33.4 |
| Offloaded frames | 6,260, 6,098, 6,754 | 5,876, 6,844, 8,438 |

That is 85 kB per delta. The gain is bandwidth alone: on loopback, neither CPU nor the offloaded share changed beyond the noise.
Whether it shortens the 5.2 s failover across machines is not measured. The edge in that scenario dies during the first download,
which is still whole, so it probably does not.
