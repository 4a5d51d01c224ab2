# Rotating 40,000 credential directories

**Problem.** `rotate start` took 113 s with every device's credentials on the operator's machine (command-times.md). Each step
replaces three files per device. In one run on two cores, 44 of 58 s were the writes, and a profile put the largest share in `rename`.

| Change | Writes of 120,000 files | Note |
| --- | --- | --- |
| None | 44 s | |
| The roots and the trust file, equal everywhere, as hard links | 51 s, then 26 and 32 s | The first run still freed 120,000 separate files. |
| Also renames in 16 threads, each directory in order | 22 and 18 s | The renames of the certificates had taken 16 s in turn. |

Alternating runs of the renewal alone, on two cores of a machine with a load average of 38 to 71:

| | Release 0.2 | Now |
| --- | --- | --- |
| Wall time | 78, 149, 56 s | 32, 59, 22 s |
| CPU time | 49, 60, 42 s | 42, 46, 31 s |

The new runs had linked files already, as `enroll local` now writes them. The first rotation after an upgrade gains less, which was
not measured with the threads. What remains is mostly one signature and one verification per device, which scale with the cores.

The whole command, with servers on the same two cores and a load average of 31, took 31 s in one run.

A temporary file that a crash leaves behind may be a link to a file in use, and the next write truncated its temporary file. That
would have emptied a thousand trust files, so such a file is now removed first.
