# Approval

## Problem

Once a release derives from the detector's boxes, the weights decide what a box means. Hostile weights can write a face into
box positions, at about 575 bit/s under epsilon 32. Release 0.2 ran any version with a coordinator's signature, and the
coordinator signed whatever it found in the store. An import with permuted head weights went live in 8 s and stored false zeros.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where is the public key? | The credential bundle; the device's configuration | The configuration. A bundle is issued by the operator's authority, which could then replace an officer's key. |
| What is signed? | (serial, version, digest); (serial, digest, graph digest) | The second. The first draft bound the version number. A restore must renumber versions, so every restore would have stopped all cameras until the key's holder acted. The serial orders approvals, and the version orders results. |
| What is the reference of a measurement? | The serving model; the last one that a person approved | The second, kept beside the key. Against the serving model, an unattended approver would accept a loss of 0.05 every ten minutes. |
| How does `--watch` know that a change is inside the basis? | Project the weights' difference; store the coefficients | The file stores base weights, basis and coefficients. The test is then equality of everything else, and one norm. The same layout gives a device its frozen teacher without a second download. |
| Which accuracy? | The edge's tracks; the device's boxes | The device's boxes above the mechanism's emission score. They are repeatable, so noise refuses nothing. Plain AP would pass a model whose scores are all too low to be released. The tracks are measured only when the spec changes, since a wrong grid leaves the boxes intact. |
| Old signatures after a rotation | Sign again on every read (0.2); keep retired keys; renew during the rotation | Renew. A retired key may be the stolen one. |

## What went wrong on the way

- Refusing every unverified version broke the restore of a backup from before a rotation, which a test of 0.2 caught. Weights that
  are installed or approved are verified without the coordinator's signature, so they are now committed again as a base model.
- The version record was not the only unverified input of a signature. A round's fixed sum and the optimiser's state also came
  from the store. The sum is now signed, and the optimiser has no state.
- An edge loads a version when a release names it, and announces the highest that it has loaded. One device could have made it
  announce an unapproved parent to all. It now loads only versions up to the serving one.
- A `model.path` of format 2 counted as installed, so the coordinator marked a model that cannot run as serving.
- The attack's distance was first the root mean square over one appearance of each scenario. With the final architecture, noise of 0.01
  in the coefficients moved the plate's from 0.38 to 1.50, so every version was refused. Single appearances jump by a factor of up to
  four. The geometric mean of six short appearances per scenario gave 0.67 to 0.74 (faces) and 0.24 to 0.29 (plates) over seven
  harmless changes, against limits of 0.96 and 0.44. It reacts less to a leak in few appearances: that is the price.

## Honest versions that were refused

One of three runs of `three_failures.toml` had a refusal, whose reason was not kept. Earlier honest versions had [come close to one limit](compiled-state-machine.md#three_failurestoml), that of the small network's faces. We added the noise of one to four rounds to the packaged coefficients, ten times, and measured each appearance.

| Appearances per scenario | The reference, and the limit | The ten versions | From their mean to the limit, in deviations |
| --- | --- | --- | --- |
| 6 | 0.59, 0.83 | 0.62 to 0.78 | 3.0 |
| **12** | 0.59, 0.82 | 0.55 to 0.71 | 4.7 |
| 18 | 0.59, 0.83 | 0.54 to 0.71 | 4.9 |

One of the 18 faces had 0.2 for the reference and 1.6 to 4.0 for every version, which alone raised each mean by a sixth. The large network's faces had a margin of 6 deviations. So the small network now gets 12 appearances, under the same limit. That adds about 7 s of CPU time to an approver's start, by the time of one appearance, and 1 to 2 s to a version.

A second measurement after each failure would only have made the check more lenient. Twice the appearances for both networks would have added about 5 s to each approval, of the demo's 20.

## Limits

The default norm of 250 is about twice what 32 rounds of 1,500 devices moved (115 to 146, `federated_gain.py`). It bounds how far an
unattended key drifts, and is no privacy bound: [one attack](decoy-release-review.md#approval) inside that norm gained nothing. The measurements use fixed clips, so a hostile
coordinator that knows them can fit weights to pass. An approver should use `--data` and `--video` that the servers do not have.

## Later rules

| Subject | Rule |
| --- | --- |
| The first reference | Before the first approval, a model is compared with both the installed and the serving one. |
| Two networks | Each is measured against the reference's. If the reference has no small network, a small one needs 60% of the large one's accuracy, and has the same limits on faces and plates. |
| The norm of 500 | It is measured from both the base weights and the approver's last own file, so approvals in several steps cannot exceed it either. |
| A withdrawal | It signs with a serial number of at least 5,000,000, above those of any key of release 0.3, and makes that the minimum in the fleet statement. Replies and grants carry the statement's number. |
| Withdrawn weights | The key directory keeps a sketch of 272 bytes of each signed model. `approve` refuses a version that is twice as near to withdrawn weights as to the reference, or that returns to their base weights, unless a person names it. |
| A new key | It continues the earlier key's serial numbers, so `--withdraw-earlier` also stops cameras that still have the earlier table. |
| A restore | A running `--watch` signs the restored version again by itself, unless its approval was withdrawn. |
