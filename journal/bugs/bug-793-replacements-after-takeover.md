# Bug 793: a round invited no replacements after a takeover

**Found by:** a reading of the code.

**Symptom:** If invited devices went offline after a coordinator's takeover or restart, the round aborted although spare devices were online, and the other devices stayed charged. The new leader also forgot the earlier replacements, so an edge that restarted refused their uploads.

**Cause:** Replacements were only in the leader's memory. A new leader could not know how many there were, so the fix of bug 520 let it add none.

**Fix:** Each batch of replacements is stored before an edge learns of it, under the index of its first device. A write compares that key, so two leaders agree on every index, and `max_invited_count` holds. A new leader reads the batches, and waits until it has called every edge, whose devices would otherwise seem offline.

**Alternatives:** Rewriting the round's whole list at each poll needs no new key, but writes up to 400 times that list per round.

**Cost:** One small write per poll that has replacements. The keys under `rounds/replacements/` are deleted after the round.

**Tests:** `test_new_leader_keeps_the_replacements_and_adds_others_within_the_limit` and `test_two_leaders_invite_the_same_replacements`.
