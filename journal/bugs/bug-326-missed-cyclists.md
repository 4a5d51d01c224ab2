# Bug 326: the detector misses many cyclists (open)

- **Found by:** A reading of the journal and manual.
- **Cause:** The training had only 357 real cyclists to paste. At a score of 0.45, the detector finds 153 of CamVid's 331 large ones. It gives 56 others another class or a poor box, and the rest nothing.
- **Fix:** None.
- **Test:** An expected failure in `tests/device/test_unmet_promises.py`.

| Variant | CamVid: found; false | Its AP50: cyclists; pedestrians | Recall at 90% precision: CamVid; 120 procedural streets |
| --- | --- | --- | --- |
| The packaged weights | 153; 22 | 0.68; 0.39 | 0.33; 0.64 |
| The cyclists' logit raised by 1 | 247; 170 | 0.68; 0.39 | 0.33; 0.64 |
| Raised by 2 | 283; 704 | 0.67; 0.39 | 0.33; 0.64 |
| 10 minutes of training on three cores, on procedural scenes whose streets have 40% more of their traffic as cyclists | 205; 60 | 0.69; 0.38 | 0.34; 0.57 |

Each variant moves along the same curve, and finds more cyclists only with more false ones. The streets hold just 28 large cyclists. The training was 0.2% of the packaged weights', so it shows only that a short one does not help.

No GPU was available. The short training of bug 316 also pasted its 129 real cyclists with three times their weight. With its stronger penalty on heads, it found only 37 of CamVid's cyclists, at an AP50 of 0.58. That run cannot separate the two changes.

No GPU was available later either. So a long fine-tuning that draws frames with real cyclists four times as often, and doubles the cyclists' loss, did not run.

Left to try: that fine-tuning, or a full training with many more real cyclists under a permissive licence, and then a new audit. Both need a GPU or up to about 210 core-hours, and the second also needs such photographs, which we do not have.
