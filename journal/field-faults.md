# Faults from real networks, hosts and the page

Each of these repeated at 2e39289c. [Datagram sessions](datagram-sessions.md) has the long round trip and the changed address.

| Fault | Cause | Fix, and what was rejected |
| --- | --- | --- |
| A path drops large packets in silence | TCP waited for an ICMP message that never came | A device's connections have a segment size of 1,188 bytes, the same packet as its largest datagram. Servers keep the large size among themselves. |
| No reply on an asymmetric route | Echoing `IP_PKTINFO` also pins the interface | The interface index is cleared. |
| A capped socket buffer | `SO_RCVBUF` is limited in silence | One function for all servers tries `SO_RCVBUFFORCE`, reads the size back, and warns. |
| Two spellings of a name | No normalisation | NFC where a user enters a name, and in queries. Normalising while decoding was rejected: a stored layout may have both spellings, and must still open, with both lines apart. |
| A repeated option keeps only its last value | Click's default | Every command counts its options, so no new option can have the fault. |
| Rows start at the present minute | An age was taken exactly | The start is rounded down if the age exceeds the interval. `--since 1h --interval 1h` stays one row for the last hour. |
| Two commits have one version | A number that is raised by hand | A digest of the installed files is appended. A version from git was rejected: archives have no history, and an editable installation would keep its first one. |
| No `deploy/` after `pip install` | It was outside the package | The package links to it. Hatch's `force-include` copies it beside an editable installation, where the package does not find it. |
| etcd 3.6 and 3.7 admitted untested | | Refused. Debian's unstable suite has 3.5.30 and conda-forge 3.4.16, so no test could run them. The order of upgrades in `etcd-upgrades-and-space.md` applies again when one can. |
| A dead edge's cameras show "Offloading" | The state lasts for four report intervals | The state and its alerts are unchanged, and the views mark them as unknown once the edge fails its poll and a report is overdue. |
| A refused save looked saved | A reopened view drew the draft without its error | It draws both, says "Saving" or "Not saved", and merges by name. |
| Raw connection errors | Only the page's own failed call was reworded | The page finds the silent role in any passed-on error. |
| The run-out date moved by weeks | The plan counted as one hour of video, and a forecast spans years | The plan stands in for the rest of the first week. A constant weight of a week was tried first, and left a quiet camera's forecast 16% short after 100 days. |

## The checks again

At 9908dcd4, on a machine at a load of 60 to 140, 37 of the 38 mock cameras and 15 of the 16 hosts' checks passed. The check of the reply's route calls functions that no longer exist. A copy that asks only the accountant had 10 of 10 replies on both interfaces. Three cameras behind 20, 90 and 140 ms, beside a background load, counted 60 to 63 vehicles in each whole minute, and none of those minutes had `slow_board`. The slowest was once told to change its camera's settings, although the cause was the load. At b4b70db6, 53 of the 54 passed: the long round trip had 97%, so it fails only at times, and the B-frames had 60%.

| Check | Figure | Why it stays |
| --- | --- | --- |
| Two B-frames (bug 1331) | 49% `offloaded`, against 80% | [Two in three is the limit](slots-without-arrival-times.md#b-frames) while results are in order. |
| A round trip of 1.5 s (bug 1330) | 80% of the frames have a line in `--feed-output` within 4 s, against 90% | No line was missing: they came 2.2 to 9.0 s after their results. The reader has one call at a time, and BBR paces such a response at about 22 kB/s, so a cycle takes 2 to 4 s. Overlapping calls with one cursor would repeat frames on a congested link. It needs a streamed response. |
