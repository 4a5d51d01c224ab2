# Choosing N and z, and bounding the registry

## Problem

The coordinator must pick the device count and the noise from the remaining budgets, for deployments that run 12 rounds and for ones that run 260,000. Nothing tells it which, unless the operator does.

## Device count

For a fixed total charge per round, z grows with sqrt(N) and the noise in the mean falls with 1/sqrt(N). So more devices are always better for privacy and accuracy, and the only limit is their CPU and bandwidth: `max_invited_count`.

The first plan set N to 70% of the invited, as slack for dropout. Without dropout the shares then add up to 1.43 times the needed variance, and the whole sum has 10% more noise than necessary. With N equal to the invited count, the coordinator's dropout noise makes the variance exact at any dropout. The slack is then only in inviting more than 200.

## Charge per round

Figures are for the default budget, rho 8, with every device in every round. The first three are calculated; the last was run through `plan_round`.

| Schedule | z in round 1 | z in round 721 | Rounds until the budget ends |
| --- | --- | --- | --- |
| Constant, z = 2 | 2 | none left | 64 |
| Constant, sized for 720 rounds | 6.7 | none left | 720 |
| 1/64 of what remains | 2 | above the limit of 64 | about 500 |
| 1/(64 + n) of what remains (chosen) | 2 | 24.7 | 3,989 |

The chosen one spends most where the model has most to learn. `planned_round_count` gives the constant schedule when the end is known. In a fleet larger than a round, n counts a device's expected uploads, not rounds. An earlier draft divided the horizon by the invited fraction instead, which would have had a 40,000-device fleet spend most of its budget in its first days.

The horizon has since become 128 + n, because 17 rounds within the first rho leave room for the unpreconditioned first step (see [federated-learning.md](federated-learning.md)). Run through `plan_round`, z is 2.83 in round 1 and 18.8 in round 721, and the budget ends after 5,626 rounds.

## Registry size

A model is 0.7 MB, so keeping every version costs 37 GB a year at ten-minute rounds. Keeping the last 32 leaves an operator five hours to notice a bad version. Storing only the trainable vector is 15 times smaller, and still linear. The registry keeps version v for 16 times the largest power of two that divides v: about 110 versions after a year, with a rollback target near any date. The rule needs no index, and a commit reads only log2(v) records to find what expires.

Blobs lie under their version number and not under their digest alone. With shared content-addressed blobs, a stale coordinator's clean-up could delete weights that a rollback has just referenced again.

A committed manifest drops the receipts' signatures, sealed seeds and value digests, which the helper has verified by then: 49 bytes per contributor in place of 196.

## Invitations, shares and charges at 0.4.0

In a large fleet, the coordinator ranks a random sample of eight times `max_invited_count`. A device that does not upload is invited again after a delay that doubles up to 127 rounds, or sooner if the round has room. Such devices displace others from at most a quarter of the invitations above 200. If a round aborted for missing uploads, 200 devices that have not missed an invitation end the delay before the next.

If its training frames take more than a fifth of a round, a device captures the next round's at once, and its first round's when it starts. If its edge loses the upload, or after a restart, it resends the same bytes, for which the close waits up to 15 s.

A share has the deviation zC/sqrt(N), reduced until the noised update is at most 1.2 C long (up to 1.8 C above z = 27), because a hostile device can use all of that length.

The charge is the median budget divided by the uploads that it must still cover. Devices whose profile or budget cannot pay it are left out, unless they are over a quarter of the margin between 200 and the first 300 invitations; then their limit sets the charge. A budget below half of the charge lowers it only if the round would otherwise lack 200 devices.
