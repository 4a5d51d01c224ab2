# Bug 515: a helper whose disk was rolled back answered a round twice

**Found by:** a reading of the journal.

**Symptom:** With an older copy of its disk, the aggregation helper answered one round for a second set of devices. The difference of two such sums is one device's update under noise, and each answer costs that device privacy for which it was not charged.

**Cause:** Only the disk recorded the answer. The helper cannot catch up from the fleet's servers, since they are the party that it guards against.

**Fix:** The helper also records each answer in a file in `/dev/shm`, which outlasts its process and is in no copy of a disk. That file has a random epoch, which the coordinator signs into the round's parameters, so every receipt and seed is bound to it. The helper gives a new answer only in the current epoch. After a reboot, it repeats the answer on its disk and refuses every other earlier round.

**Alternatives and limits:** An epoch per process needs no file, but every crash or upgrade of the helper would abort a paid round. A time limit on answers leaves a window, and trusts a clock. A snapshot that includes the machine's memory is still undetectable.

**Cost:** A reboot of the helper's machine aborts the open round at its next upload, and earlier uploads stay charged. Where `/dev/shm` is private to a container or not writable, each restart does. The parameters have a new field, and the helper a new procedure, so rounds wait until both the coordinators and the helper are upgraded (bug 788).

**Tests:** `test_store_that_lost_its_answer_answers_no_second_set_of_devices` and the two after it in `tests/rounds/test_aggregation_helper.py`, and `test_reboot_of_the_helper_aborts_the_open_round_at_its_next_upload`.

**Open.** A snapshot with the machine's memory lets the helper answer again. The expected failure in `tests/rounds/test_aggregation_helper.py` shows it.

**Attempt: the hypervisor's generation counter.** Linux's `vmgenid` driver gives programs no value to read, only an event that arrives after the machine has resumed. The VMClock device has a counter that changes before then, at `/dev/vmclock0`. `experiments/federated/generation_counter.patch` makes it a part of the epoch. With a regular file in the device's place, the expected failure passes if the test changes the counter, and fails if it does not. It was not applied: the test machine has no such device and cannot restore a snapshot, so neither the read nor a refusal could be seen on a real one. The packaged unit hides all devices, too.

**No fix is left to try** without a hypervisor that has this device. Elsewhere, a restored machine has the same state and gets the same inputs as one that has not answered, so no program on it can tell the two apart. A record outside that machine would need a third party.
