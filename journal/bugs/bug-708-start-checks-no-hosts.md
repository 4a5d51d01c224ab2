# Bug 708: a second `rotate start` checked no hosts

**Found by** one of the round's opening testers, as a single sighting. The step was accepted although no server had run with the credentials of `finish`, so hosts could still trust the retired authority.

**Cause.** `advance_rotation` exempted `start`. A first answer changed the manual to say so, which weakened its promise, and was undone.

**Fix.** `start` checks the hosts like the other steps, and `--force` overrides that.

**Test.** `tests/pki/test_consecutive_rotations.py`.
