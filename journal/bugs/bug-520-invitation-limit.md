# Bug 520: a round exceeded `rounds.max_invited_count`

**Found by:** one of the round's opening testers.

**Symptom:** 272 devices were charged and summed at a limit of 210, and the outcome said 210.

**Cause:** Replacements could double a round, although a replaced device can return and pay.

**Fix:** Replacements count towards the limit and in the outcome. A leader that has taken over an open round adds none, since it does not know the earlier ones.

**Alternatives and limits:** Withdrawing the invitation of an offline device does not bound the charges, because it may pay before it learns of that.

**Cost:** A round that began at the limit gets no replacement. At the default of 1,500 it still commits with 86% dropout; a limit below 286 does not survive 30%.

**Test:** `test_spare_devices_replace_invited_ones_that_go_offline_within_the_limit`. It replaces a test that required 260 invitations at a limit of 200.
