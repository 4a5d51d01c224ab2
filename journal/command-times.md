# The duration of commands

`python -m benchmarks.command_times start fleet files` ran on two cores, servers included, of a machine with a load average of 13
to 51 and a busy disk. Unchanged commands varied by a factor of two between runs, so only alternating runs show a gain.

With 40,000 devices, every page request took at most 0.6 s. The slow commands were those that write a file per device, and the
fleet's counts.

| 40,000 devices, one run each | Before | After |
| --- | --- | --- |
| `enroll local` | 69 s | 45 s |
| `enroll renew` | 121 s | 37 s |
| `enroll sign --replace` | 35 s | 29 s |
| `enroll renew BUNDLES` | 33 s | 24 s |
| `rotate start`, with every device's credentials on this machine | 67 s | 113 s, while the unchanged `restore` went from 5 to 11 s |
| `counts --csv`, 1.8 million rows | 45 s | 43 s |

| 10,000 devices, alternating | Release 0.1.0 | Now |
| --- | --- | --- |
| `enroll local` | 18.1, 20.6, 21.0 s | 12.1, 12.0, 14.1 s |
| `enroll renew` | 61.9, 41.4, 56.0 s | 14.9, 12.5, 11.1 s |

- **`syncfs`.** For 2,000 devices, signing took 0.7 s of CPU, and writing with an `fsync` per file and directory 6.6 s. Plain
  writes and renames with two `syncfs` calls took 0.4 s. The first call also waited 5.7 s, on a disk that other programs were
  writing to, so batches below 4,096 files keep `fsync`.
- **Unchanged files.** A renewal rewrote the roots and the trust file beside each certificate. A rotation changes all three.
- **Worker processes** sign bundles and renewals. Their gain was not measured by itself. Local enrolment stays in one process,
  because it runs inside an event loop. What remains of it is spread over the certificate builder and `pathlib`.
- **Counts.** One pass over all series of a camera cut the service's CPU time for 500 cameras from 0.61 to 0.36 s, with equal
  responses. It did not help a month of one camera (0.56 and 0.65 s), and the whole export shows no clear gain.
- **`evaluate`** runs 30 s of warm-up for each fixed camera, so 20 sequences of 32 images cost 19,000 releases. Decoding the same
  images again was a fifth of that, and is now cached: 127 s of CPU before and 113 s after, with other changes between.

Left as it is: `budget plan` and `privacy-report` spend 2.5 s on the bounds for a plate and a whole frame, and `budget plan` takes
11 s with `--region-size 180`. Importing aiohttp, NumPy and pydantic is half of a small command's time.

## At 0.4.0

With 40,000 cameras, `revoke` of all devices took 6 s, and `counts --csv` 13 s for 1.8 million rows. [Performance](../docs/performance.md#commands-and-rounds) has the other commands.
