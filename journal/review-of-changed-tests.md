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
| The manual | No epsilon or checked condition is weaker. The shift of the ticks was, and a430120 removed it. [Bug 608](bug-608-manual-contradictions.md) narrowed several sentences to what other pages of 0.3 said; 840 releases became the 2,520 of the unchanged test. |
| Expected failures | Each is strict, and accepts only its own assertion. The open part of 606 has none. |
| Tests without `assert` | Each new one waits for a condition or checks an exit status. |
| Machine paths and private names | None found. |
