# Bug 222: counts are far too low without a flag (partly fixed)

- **Found by:** A reading of the journal and manual, and the round's opening testers with parked cars.
- **Cause:** A person who shares another's box, or a car that the detector misses, leaves no weak track.
- **Fix:** `weak_tracks` is also set while people overlap another box for 27% of their travel, averaged over a minute. Vehicles are exempt.
- **Test:** `test_people_who_keep_overlapping_are_flagged` in `tests/tracking/test_count_errors.py`. Two expected failures there show the rest.

The threshold was chosen on the cameras of `docs/accuracy.md`, and the others ran afterwards. Each has 16 draws at the cap.

| Cameras | Count error | Flagged before | After |
| --- | --- | --- | --- |
| `square`; `night_street` | 24%; 52% | 0%; 55% | 67%; 86% |
| `pairs`, a false flag | 3% | 0% | 88% |
| Seven other accurate ones | 1% to 8% | 0% | 0% |
| Unseen: ADL-Rundle-6; TUD-Campus; TUD-Stadtmitte; ETH-Bahnhof; ETH-Sunnyday | 26%; 31%; 77%; 17%; 28% | 38%; 3%; 20%; 30%; 68% | 100%; 100%; 100%; 96%; 86% |
| Unseen: KITTI-17 | 12% | 0% | 15% |
| Unseen: two roads | 2%; 10% | 0% | 0% |
| Unseen: the six pairs at eye level | 45% | 0% | **0%** |
| 15 cameras without labelled crossings | | Three, for 5% to 16% | Those three, for 16% to 35% |

The pairs at eye level share one box from their entry on, so no two tracks overlap.

**Failed: a flag for zones.** It was set while weak, standing tracks made up over half of a zone's occupants. Scripted cars with a score of 0.35 have only such tracks, and none of 40 real cameras got the flag. But neither did the reported street, with 0.8 of 2 and 1.0 of 3 cars: three cars there never have a track. It was dropped.

The edge cannot flag what no release holds. Left to try: [a better detector](bug-326-missed-cyclists.md), trained for long on more overlapping people and standing vehicles. No GPU was available, so no such training has run.
