# The audit of the decoy release

## Problem

A release holds boxes, so a face can leak only by moving a box or its score a little. The [earlier audit](audit-attacks.md)
relied on Gaussian noise, and does not apply. An attack that fails shows nothing unless it is strong, and 100 heads under
four copies of one 10 s appearance already take 60,000 runs of the detector.

## Design

- **A trained attacker** has no video. It stays at chance even with the clean cells' distribution, so it cannot show how
  much margin there is.
- **Informed attackers** run the detector on each entry. The likelihood of every cell suits an exact prediction. Under an
  unknown warp it is overconfident, so a least-squares test also treats the attacker's own error as correlated noise.
- **Every trial uses production payloads.** A long stay shrinks their noise instead of detecting more frames.
- **A control per attacker** shifts the boxes by entry. Hostile weights would be more realistic, but need training per model.

## What a second review changed

A model that wrote none of the code ran these, on a shared machine at loads of 10 to 90. The default audit took 112 CPU minutes.

| Fault | Evidence | Remedy |
| --- | --- | --- |
| The timing audit did not run. | 0 releases arrived. Its servers waited for a fleet statement, and its weights had no approval. | The weights are the device's `model.path`. A second edge and lost replies cause about 45 hedges per case. |
| `estimated_warp` knew more than `exact_video`, and did worse. | Synthetic controls for faces: 53 to 56% against 92%. It centred the log likelihoods. | It scales each cell's probability to the camera's mean. Real footage: 92% against 91%. |
| The only appearance of a subject gave `path` no prediction. | The plate's control in one video did not leak. | It takes that appearance's own mean effect: 12% at a chance of 2.8%. Its controls stay the weakest. |
| The best of 61 tests was chosen by a handful of right guesses. | Reading | The true entry's rank chooses. Not measured by itself. |
| `noise_free` used random filters. | 100% and 98% | It uses the packaged first layer. |
| Long stays were extrapolated from few appearances. | `exact_video` in 5 minutes: 1 to 1.8% on synthetic faces, and 1.2 to 6.5% in six of seven real videos (19% in the other). The same 30 appearances pooled, without repeats: 16%. | The report has a row for all faces. |

We expected the synthetic scenes to stand for real ones. They do not: with the secret, 10 s identify about 2% of the
synthetic faces and 10% of the photographed heads. The detector was trained to ignore faces from the same generator.

At a load of 90, 30 s of the timing audit showed 0.5 and 0 bit/s in the two controls. At a load of about 20, 120 s showed 3.3 and 1.1.

## Three caveats

| Caveat | Options | Chosen |
| --- | --- | --- |
| A recording's period followed its decoding time. | A fixed period loses a slow board's frames. One for the worst video would be several times as long for all. Waiting for absent status cells needs 24 to 56 ticks of evidence. | A missed tick is one more cell of the mechanism, which stays out of the payload, and eight of them double the period. The server learns as much as before, but inside the epsilon. 720p noise went from 61 to 118 ms and lost 22 of 240 frames. A live source that stalls still shows. |
| The operator had the secret of a key from `enroll local`. | A salt in the data directory would change with an empty disk. The machine ID alone changes at each boot of some boards. | Only a key that `enroll request` has not generated is mixed with the machine ID. Boards cloned with one ID gain nothing. |
| A device without its disk accepted a withdrawn approval. | It cannot tell the present from the time before the withdrawal. Approvals that expire would stop a fleet whose approver is away. | Each grant carries the minimum serial number. A test that withholds the statement saw releases before, and sees none. A hostile accountant remains, against which only a new approval key helps. |

`--watch` signs any weights within its norm, so a hostile coordinator can have withdrawn weights signed again if they are that
near. A list of withdrawn digests would not help, since the smallest change gives another digest.

## The repeat on the final code

The order of a full clip changed afterwards, so the real footage's cached detections were released and attacked again. With all heads,
`exact_video` went from 2.0% and 16% (10 s and 5 minutes) to 1.9% and 13%, which is within the error of 400 trials. The plate's 144
trials vary more: after an hour, `estimated_warp` went from 4.9% to 8.3% and `path` from 5.6% to 6.9%, and the control of `path` from 12%
to 6%. So that control is still too weak, and the plate is not shown to stay within 5 points of chance.

The network also stopped running on the padding. Only WalkingPeople2 was detected again: 1.5% and 14.5% in 10 s without and with the
secret, against 1.9% and 15%. The timing audit again found nothing, with controls of 3.0 and 0.5 bit/s. Reading the changes to the device,
the detector and the accountant showed no new path from pixels to a server.

## What held

`experiments/privacy_review/check_sampler.py` found all 512 levels of 1 to 128 classes within their cost in 60 digits. In 100,000
releases per level of PETS's cells, each level had one size, the dropout was within 0.002 of its rate, and the decoys within 0.2% of
theirs and uniform. A missed tick took 0.3 to 0.4 microseconds less of 32, and the noise is drawn 3 ms before the release leaves.
`compare_traffic.py` saw equal calls, timestamps and sizes per level for black, street, covered and noise videos.

## Checks beside the audit

- A long stay has 400 trials for a head and 144 for the plate. With 20 heads and 60 s of the store aisle, a separately written attack reached 11% without the secret and 53% with it, and the audit 12% and 63%.
- In two videos, `reconstruct_faces.py` explained at most 2.4% of the face region's variance.
- `experiments/privacy_review/attack_live_traffic.py` tests `dpsplit detect` on an RTSP stream of real footage. In two minutes at 720p, the releases' times did not depend on whether a frame was busy or empty, although the test finds a planted shift of 0.2 ms. In a second stream, the earlier payloads and replies predicted the level of each of 1,602 releases.
- The hostile coefficients of [the audit's limits](../docs/audit.md#limits) trained for 20 CPU minutes on the attacked video. Attackers without the secret gained nothing from them.
- Only three rows of doors and slow boards include the raised scores of close-ups: the first corridor, people who stay, and skipped frames.
