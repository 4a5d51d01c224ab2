# Bug 760: a host renewed with an old copy of the authority counted as current

- Found by: a developer, by reading; a tester then showed it.
- Symptom: after `rotate start`, a camera was renewed with an earlier copy of `authority/`. `rotate switch` passed without `--force`, and cut it off.
- Cause: the step inferred a host's credentials from its certificate's expiry. `enroll renew` needs no server, so it cannot know that its copy is old.
- Fix: servers and devices report their credentials' number, and the step compares that too.
- Cost: one optional field each in the health reply, the request that opens a run, and the account. A host or accountant of release 0.3 reports or keeps none, so upgrade before a rotation.
- Test: `test_host_renewed_by_an_old_authority_counts_as_lagging` in tests/pki/test_rotation_checks.py.
