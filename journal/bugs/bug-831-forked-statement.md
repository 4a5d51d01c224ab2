# Bug 831: a reconcile dropped one branch of a forked fleet statement

**Found by** a tester. A rollback lost one operator's `offloading stop`, and another operator then revoked a camera. After `reconcile` a camera offloaded, while the first operator's `fleet show` said that offloading was stopped. In the other order, the reconcile resumed offloading.

**Cause.** A rolled-back store gives a statement's number out again. A restore took the one statement with the highest number, and never raised that number.

**Fix.** `forked_statements.py` detects a fork without any clock: two committed statements share a number, the highest lacks a revoked key, or a switch is cleared by an action that is no resume. The restore then signs a successor with every revocation. A stop or pause stays unless a resume in a branch is later than every stop, by 60 s between two operators. The successor is a part of the restore's last write, so an interrupted restore leaves none behind. Without a fork nothing is signed.

**Test.** `tests/administration/test_forked_statements.py`. The tester's script gives 25 of 25 results `offloading_stopped` in both modes.

**Cost and limits.**

- After a fork, the command polls the servers and sends them the statement, for up to 2 s each.
- An operator whom a branch revokes, or who has missed a step of a rotation, cannot sign. The command then fails with the store still closed, and another operator must repeat it.
- The addresses are those of the branches' latest `fleet publish`. Two publications are not joined. No test forks a publication or a rotation.
- With `--change-log-lost`, a fork can go undetected.
- By reading, a resume that is unconfirmed or in a lost log, then a restore, a later statement and a second restore of that backup can look like a fork. Offloading would stop again, with a warning.
