# Bug 986: the canary scan delays simulated frames

- **Found by:** A developer, while looking for the cause of [the three failures' lower figures](bug-862-round-trip.md#the-three-failures-are-worse-than-with-release-03).
- **Cause:** The fixes of [bug 604](bug-604-canary-crops.md) removed a fast path, and searched for eight patterns per stride. A simulated device scans each message in its event loop. That entry's figure for a release was far too low for most levels.
- **Fix:** The eight patterns share 15 comparisons, which are sought first. Up to 1 KiB, one pass covers all strides. On 60,000 generated messages, half of them with a match, the result was the same as before.
- **Test:** The last two in `tests/audit/test_canary.py`. One counts the searches, and the other places the shortest stripe at both ends of a message.

| Microseconds per scan, one run each on a busy host | bbe796b | 10b1249 | After |
| --- | --- | --- | --- |
| A release, by level | 4 to 8 | 15 to 41 | 8 to 17 |
| A padded reply of 310 bytes | 6 | 29 | 16 |
| 200,000 random bytes | 3,000 | 12,700 | 3,600 |

A whole simulation gains less than the spread of its runs.
