# Bug 605: the audit misplaces heads, and passed with a control at chance

**Found by** the round's opening testers, with a model that emits no box, and by a reading of the journal.

**Fixed.** `audit` prints its report and exits 1 if the best attacker's control gains under a tenth of the range above chance. `audit --timing` had only printed a note, and now exits 1 too. The test is `test_audit_whose_control_does_not_leak_fails` in `tests/audit/test_attacks.py`.

**Partly fixed: the heads.** They were pasted at the top centre of a person's box. They now go to the top of the pixels that differ from the video's median, if the background is visible above the box. On 18 synthetic subjects, which also guided the rule, the face's centre is covered in most frames for 15, against 9 before. A first version followed the silhouette down by two heads, and put a dim head on the chest. On contact sheets of six real videos, lone people improved, a moving camera was unchanged, and in crowds the head sometimes went to a neighbour. `test_pasted_heads_cover_the_faces_of_cyclists` shows the fix.

**Open.** Two subjects pass before a moving car, and one is seen from a moving camera. `test_pasted_heads_cover_the_faces_before_a_moving_car` shows it.

Two further rules were tried for the frames in which no silhouette is found, on 12 synthetic subjects. The face was covered in most frames for 8, with or without them. The mean share of such frames was 62% before.

| Rule | Covered frames | The two subjects before a car |
| --- | --- | --- |
| The median offset of the other frames | 65% | 4% and 0%, unchanged |
| The silhouette in the median of crops that follow the box | 69% | Unchanged |

No fix is left to try. A head or pose detector would be a new feature: another model that the audit must download, in a product that runs without one.
