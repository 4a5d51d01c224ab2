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

## Limits

The default norm of 250 is about twice what 32 rounds of 1,500 devices moved (115 to 146, `federated_gain.py`). It bounds how far an
unattended key drifts, and is no privacy bound: [one attack](decoy-release-review.md#approval) inside that norm gained nothing. The measurements use fixed clips, so a hostile
coordinator that knows them can fit weights to pass. An approver should use `--data` and `--video` that the servers do not have.

## Details that left the manual

These describe commit 9908dcd4.

### Approval (rounds.md)

An approval covers the model's whole file and the graphs that run it. Its serial number only grows, and a camera that keeps its disk never returns to a lower one. A committed version without an approval is the next round's parent, and only computes gradients.

The reference is the last model that a person approved with that key directory, which keeps a copy of it. Before the first approval, a model is compared with both the installed and the serving one. Without `--data` and `--video`, the clips are synthetic. A refusal has exit status 1, and names its causes:

Each network is measured against the reference's. If the reference has no small network, a small one needs 60% of the large one's accuracy, and has the same limits on faces and plates.

These checks find accidents and crude attacks. They cannot find a backdoor that waits for a trigger, so base weights never come from a server. `approve` refuses a version whose base weights are new to its key, or whose coefficients are at a norm above 500 from both those base weights and the approver's last own file, unless `--model` names the approver's own file of that version. Approvals in several steps therefore cannot exceed that norm either. `import` signs only the file that it was given.

Each approval is logged before it is signed, so the privacy report also lists one that no coordinator then accepted.

`--watch` makes the same measurements. It also signs only a version whose base weights, basis and settings equal the reference's, and whose coefficients are within `--max-norm` (250) of it. Beyond that norm, a person approves once, and that version becomes the reference. No norm is a privacy bound: a coordinator can choose the coefficients, and knows the synthetic clips, so pass a `--video` that the servers do not have. `dpsplit demo` and `simulate` run such an approver.

`--withdraw-earlier` signs with a serial number of at least 5,000,000, above those of any key of release 0.3, and makes that the minimum in the fleet statement. Each reply of its edge tells a camera the statement's number, and it fetches a new one within a further second. It then gives local results until it holds the new approval. So does a camera that has lost its disk, since every grant carries that number. A hostile accountant could lower it for such a camera. To withdraw weights against that too, replace the key.

The key directory keeps a sketch of 272 bytes of each model that it has signed. `approve` refuses a version that is twice as near to withdrawn weights as to the reference, or that returns to their base weights from other ones, unless a person names that version or its file. With a copy of the directory that predates a withdrawal, `--watch` signs nothing until a person has approved a version there.

### The key (rounds.md)

`dpsplit init` writes the key outside the deployment, to a directory under `$XDG_STATE_HOME/dpsplit/approval/` (by default in `~/.local/state`) or to `--key-directory`, and prints the path. That directory also holds the approver's state, and no backup contains it. Commands find the default one, or else the `approval/` that release 0.3 created beside the configuration; name any other with `--key-directory`. If the machine also runs a server, move the directory to another one. The privacy report warns until then. The approver also needs an operator's credentials.

`dpsplit models create-key` adds a key to a deployment that has none. To hand approval to a data protection officer, or to replace a lost key:

- The holder runs `dpsplit models approve`, with `--model` if the base weights are not the packaged ones. If the earlier key had signed the serving version, cameras give local results until then. The new key continues its serial numbers, so `--withdraw-earlier` also stops cameras that still have the earlier table.

### Versions (rounds.md)

`dpsplit models` lists, exports, imports and rolls back versions, whose numbers only grow. `import packaged` commits the packaged model. An import or a rollback is measured as above before it is committed, and is approved at once if the key is on the machine. It aborts an open round; pause the rounds first to save its charges. Devices spread their downloads over 20 s, and receive only what has changed. A device whose frames are late, or whose edge is busy, waits for up to 160 s in all, unless its weights are withdrawn.

A coordinator signs, trains or serves a stored version only if it has a valid coordinator's signature, and renews those signatures during a rotation. Any other version, such as one from a backup that predates a rotation, is listed as `no valid signature`. It can still be exported, and then imported if you trust it.

After a restore, the latest approved weights of the backup and the change logs serve again under a new number, even if the backup predates a rotation. Cameras that hold a later approval give local results, and `status` exits 1, until the next `dpsplit models approve`. A running `--watch` signs that version again by itself, unless its approval was withdrawn.

Models of formats 1 and 2 can be listed and exported, and do not serve. The store keeps every version's weights and manifest, which take space, and the last 1,024 outcomes. Weights that an earlier release has dropped are listed as `deleted`.
