# The servers keep their own HTTP code

## Problem

`tls_stream.py` and `http_connection.py`, 210 lines, were written for the accountants' handshakes, which have since moved to UDP. aiohttp is a dependency already. Its server should replace them, if a version's downloads and a round's uploads are no slower.

## Measurement

`experiments/http_server/compare_servers.py` puts both behind the same listener, with mutual TLS and 32 concurrent clients. Cells are the server's CPU time per call in ms, in three alternating runs on two cores of a busy Intel Xeon machine, with aiohttp 3.14 and uvloop 0.24.

| Call | Our code | aiohttp | Medians' ratio |
| --- | --- | --- | --- |
| A delta of 45 kB, on a new connection | 1.72, 1.94, 1.63 | 1.97, 2.07, 1.99 | 1.15 |
| A model of 2 MB, on a new connection | 3.96, 4.64, 3.54 | 6.77, 7.55, 6.09 | 1.71 |
| An upload of 400 kB, on a new connection | 2.53, 2.63, 2.40 | 2.76, 3.23, 3.10 | 1.23 |
| 200 bytes each way, on an open connection | 0.098, 0.094, 0.080 | 0.118, 0.126, 0.118 | 1.26 |

aiohttp was slower in all twelve pairs. We expected the handshake to hide the difference, and it nearly does for a delta. The gap grows with the body, which fits the copies through the event loop's TLS buffers. An attempt to compare the memory per idle connection gave 0 to 47 KiB, because the forked server reused its heap, so it says nothing.

## Decision

The condition is not met, so the code stays. One control process per edge serves every download of its district, and that time decides how soon a version is in use. The saving would also be small: the listener's overload control and the limits per caller would remain, and the second would need hooks into aiohttp's connections. The pages and the HTTP API use aiohttp.
