# Bug 516: an update has little noise for a party with both servers (open)

**Found by:** a reading of the manual.

**Symptom:** Whoever holds an edge and the aggregation helper's key reads an update under noise of 16 grid steps, where the device is charged for 8,192 (600 devices, z = 2).

**Cause:** The noise protects the sum. A single update is protected by its mask, which those two parties can remove together.

**Attempt:** Only noise on the device holds against both, so each device would add the full deviation zC. The five rounds of `test_rounds_lower_the_loss_on_other_foggy_clips_and_keep_the_history`, with true labels, were run once with the sum's noise of either design, and the optimiser's rate set for that noise:

| Noise | Loss on other clips, relative to the base model's |
| --- | --- |
| Distributed, as shipped | 0.941 |
| Full noise on each of 600 devices | 1.008 |

So rounds would spend their budget and learn nothing. A noised update would also be 312 clip norms long instead of 1.2. That is 1,276,205 grid steps, ten times what the norm proof's field admits, and one hostile device would outweigh 312 honest ones. It was not applied.

**Test:** `test_upload_has_the_charged_noise_for_a_party_that_holds_an_edge_and_the_helpers_key`, which is expected to fail.

A share between the two does not help either. By calculation for the first default round, the norm proof's field admits at most 840 steps. One upload then has a rho of 5.9 where 0.0625 is charged, and one hostile device outweighs 45 honest ones.

**No fix is left to try** with two servers: whoever has both sees the upload, so only the device's own noise protects it. Several helpers, or pairwise masks between devices, would raise the number that must collude. Either is a new protocol with new parties or keys, and so a new feature.
