# Bug 411: An old copy of the authority enrolled a camera

**Found by** the round's opening testers.

**Symptom.** After `rotate start`, a camera was enrolled with an earlier copy, and `rotate switch` cut it off without
`--force`.

**Cause.** A step infers a host's credentials from its certificate's expiry, and only `rotate` checked the authority's
number.

**Fix.** `enroll sign`, `local` and `helper` compare the authority with the step and the keys in the stored statement.
`enroll renew` needs no server, so it lacks this check (bug 760).

**Cost.** One more read of the statement per enrolment.

**Test.** `tests/pki/test_concurrent_operators.py`.
