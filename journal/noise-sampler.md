# The noise sampler

## Problem

A table sampler with 64-bit probabilities has a total-variation error near 2^-50 per sample, and that error enters delta multiplied by 1 + e^epsilon. At epsilon 8 this is harmless. At `accurate` (e^64 = 2^92) it makes delta larger than 1, and for a 10 s appearance at the default (epsilon 249) it does so too. We saw it when writing down the delta of the largest figure that the reports print.

## Options

| Option | Result |
| --- | --- |
| 64-bit table, error charged to delta | Invalid above epsilon of about 14. Not built. |
| 512-bit table | Valid up to epsilon of about 320, so not for an appearance at `accurate`, or for a lifetime. Not built. |
| Rejection sampling from a discrete Laplace proposal | Exact, but needs many vectorised passes per payload. Not built. |
| Inversion with lazy precision | Exact. A prefix within 3 units of a 64-bit boundary, or in a far tail, draws more bits and tabulates again at twice the precision. Chosen. |

The slow path is taken about once in 2^46 samples at sigma 2,048. Tests force it by starting from 2-bit prefixes, and check the table against 200-digit arithmetic.

## One sigma

A table per noise level would multiply the cache footprint by five. The mechanism keeps sigma at 2,048 steps and divides the signal instead. The floor division adds the square root of the affected output count to the sensitivity: 0.3% of it at the default cap, and 1.1% at the lowest level. Updates work the same way, with the full noise at 8,192 steps, so a table never has more than about 190,000 entries whatever z is.

## Random bits

Microseconds for the 6,144 bytes of 768 samples, on one busy x86 core:

| Source | Time | Note |
| --- | --- | --- |
| `os.urandom` | 21.5 | The first version; the inversion itself took 30 |
| `ssl.RAND_bytes` | 2.9 | Its safety after fork rests on OpenSSL's process-identifier check |
| AES-256-CTR under a new kernel key per call | 5.2 | No state to copy at a fork. Chosen. |
