# Review of the tests, checks and promises that changed since release 0.3

A reviewer who wrote none of the changes read each removed or changed line of the tests, the checker, the audit, the benchmarks, the CI and the manual, from bbe796b to bb8bd86. Expected failures were compared from 7a58674. The adapted reproduction scripts were compared with their originals, and not run.

| Item | Verdict |
| --- | --- |
| `test_noise_seeds.py` (606) | **Weaker; restored.** It passes with 30 seeds, in 54 s. |
| A start while hidden (223) | **Weaker; restored.** The bound had risen from 10 to 25 of 200. It holds with 11 of 11 seeds. The companion's bound still fails, and the expected failure is stricter. |
| Pauses on a line (224) | **Weaker; restored.** The expected failure had lost the exact boxes, which fail with 4 of 11 seeds. |
| `test_deadline.py` (862) | **Weaker; restored.** With the following phase, four frame rates, drift behind 80 ms, a late first keyframe, 25 frames/s and the jitter's bound had gone. Twelve cases fail, and are expected failures: at 5 frames/s or less, a first frame that is 90 ms late leaves frames late without any drift. The case of 25 frames/s passes, so no test shows its measured 67%. |
| Replacements (520) | As strict: the same 60 dropouts, and an exact limit. The former set-up now aborts, which the manual states. |
| A burst of one cap (323), recordings (745) | The former tests were wrong. Their successors are as strict. |
| Tests of 231, 315, 317 to 319, 405, 406, 408, 418, 420, 425, 514, 515, 517, 604, 605, 761 | As strict or stricter. |
| A damaged disk (803) | Stricter. It also passes without its added reads, 5 of 5 times. |
| A full host (117) | A narrower fault, and a fair one: the former mock failed a copy to any place. A host without memory for a copy still blocks a restart. |
| Outdated edges (519), tails (205), a full edge disk | The set-up follows the fix, and another test has the former case. |
| `edge_cluster.py`, the backup, conformance and helper replacement tests | Only the set-up changed. |
| `RATE_LIMITED` in P5 | The same frames passed as `budget_unavailable`. They no longer excuse a wait. |
| The other checks, the canary scan, the audit, benchmarks, CI | As strict or stricter. CI runs the slow tests. |
| Adapted scripts | The same faults and verdicts, with two exceptions. That of 720 accepts a flagged row, whose count is still doubled. That of 124 adds a renewal, which etcd needs. |
| The manual | No epsilon or checked condition is weaker. The shift of the ticks was, and a430120 removed it. [Bug 608](bugs/bug-608-manual-contradictions.md) narrowed several sentences to what other pages of 0.3 said; 840 releases became the 2,520 of the unchanged test. |
| Expected failures | Each is strict, and accepts only its own assertion. The open part of 606 has none. |
| Tests without `assert` | Each new one waits for a condition or checks an exit status. |
| Machine paths and private names | None found. |

## Second review

Another reviewer, who also wrote none of the changes, read each removed or changed line of the tests, the checker, the audit and the benchmarks from bb8bd86 to c02ea71, and of the manual from 7213ceb. The adapted reproduction scripts were not read.

| Item | Verdict |
| --- | --- |
| The simulated wait before a tick, 30 ms instead of 40 (862) | **Weaker; restored** in the simulator, the checker and `edge_failover.py`, which now have their own constant. The link of a real camera keeps 30 ms. |
| `test_deadline.py` (862) | As strict: the same arrivals and thresholds. Its mock mechanism drops no request for a shift, and `test_tick_phase.py` has the real one. The test of arrival times is stricter. |
| Former expected failures of 117, 208, 217, 503, 521, 604, 734, 751, 753, 759, 863 | The same fault and assertion, or a stricter one. Each open part has a further expected failure. |
| Those of 212, 218, 420, 722, 736, 768, 780, 785, 841, 842 | The set-up follows the fix, and still has the fault. Those of 212, 736, 768 and 785 now run the product's code where they had imitated it. |
| A repeated `init` after a disk error (768) | A later fault, and no deletion by the test. The test of kills covers every earlier step. |
| A second turn (208) | The test of the suspension went with the suspension. Its successor has the same cases and two more, and the counts' expected failure passes unchanged. |
| Large values in `test_etcd_maintenance.py` | Only the set-up repeats a commit. |
| The warning about classes of one name (503) | Deleted with the warning, whose cause is fixed. |
| Serial numbers, format versions, the packet capture, changed signatures | Only the expected value or the set-up changed. |
| The canary scan | Stricter: 47 pixels instead of 95. |
| Forty parked cars (225) | Unchanged, but its ten sessions miss a fault that 6 of 500 had. An expected failure now shows it. |
| The manual | No promise is weaker. |
| Known issues | **Incomplete; completed.** Parts of 128, 208, 212, 218, 224, 225, 226, 710, 717, 852, 872 and 880 were only in the journal, and that of 208 has since been fixed. Each has an expected failure, which for 226 is that of any backlog at a start. So do two clauses of 720 and one of 803 that had none. |

Three RTSP cameras on two busy x86 cores ran for 30 s per round trip. Each cell is an offloaded frame's latency without the round trip and the release's offset, so it includes a few milliseconds of the edge and the proxy. It gives the median and the 99th percentile, in ms.

| Round trip | 10 frames/s | 15 | 25 |
| --- | --- | --- | --- |
| 80 ms | 35; 40 | 34; 41 | 37; 49, with 88% offloaded |
| 50 ms | 34; 39 | 34; 47 | 34; 61 |

So 30 ms is about the median, while D5 asks for 99% of the frames. Without a network delay, two of three cameras had a median latency of 112 ms for 40 s: a frame that has moved to a later tick is skipped only if its reply would be late.

A tester checked the changes from aea33d1 to fb2ab9a. 98a16f3 had weakened `test_save_just_before_a_stop_becomes_the_previous_save`, which passed without the line that it guards. It now empties the file as Mosquitto exits, and fails without that line again.

## Third review

A third reviewer, who wrote none of the changes, read each changed line of the tests, the checker, the audit, the CI and the manual from 10b1249 to 3178ccd1, and of the adapted reproduction scripts.

| Item | Verdict |
| --- | --- |
| Former expected failures of 126, 218, 314, 852, 887 | As strict or stricter. Those of the first four fail with their fixes disabled, and so does a variant of that of 887. |
| That of 607 | It only read a scenario file, and its successor runs the scenario. The reviewer lacked the 16 cores to run it. |
| The window of `test_video_labels.py`, the set-up of `test_rollback.py` and `test_alerts.py` | As strict. |
| The canary scan (986) | The same result as before on 20,000 random messages, of which 12,905 held the canary. |
| Other new tests | Most were run against the code before their fixes, or against one of eight mutations. Those that still passed are controls, or guard against a side effect of a fix. The etcd test of 976 was only read. |
| New expected failures of 126, 607, 815, 816, 930 | Each accepts only its own assertion. |
| Flakiness | 29 cases with real time or processes passed, or failed as expected, three times each on two oversubscribed cores. |
| D2 and the manual's `latency_ms` | They now state that RTSP cameras violate it. The checked condition is unchanged, and [bug 930](bugs/bug-930-rtsp-frame-waits-for-next.md) is open. |
| The script of crossings after a restart | **Weaker; restored.** After one failure, it had been changed to accept repeated events. It passed three times in its strict form, but the code showed that a clean stop could repeat events ([bug 972](bugs/bug-972-clean-stop-repeats-crossings.md)). |
| The scripts of a second turn, of revoked keys at the broker, and of a round during a rotation | **They could pass without their triggers; corrected.** The first two then passed. The third was not run again, but its last log shows the trigger. |
