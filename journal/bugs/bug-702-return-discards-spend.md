# Bug 702: a return to release 0.2 discards the spend in epsilon

**Found by** a tester. An exhausted camera got its budget again at the second upgrade.

**Cause.** The way back replaces the store and the change logs by copies from before the upgrade, and 0.2 charges only its own ledger. The account is closed again, and opens with no spend.

**Fix.** The camera records its account's spend in a file that 0.2 does not touch, and its first reservation raises the opened account to it (see bug 113). The stored grant would not do: it holds only one run's total, and 0.2 replaces it.

The tester's script then offloads no further frame, but still exits 1: it reads the account before the camera's first request, and finds 0.

**Open** for a camera that has lost its disk too, or that spent under 0.3.0. Nothing else records that spend, so no fix is left to try.

**Tests.** `test_return_to_the_second_release_keeps_the_spend_in_epsilon` in `tests/administration/test_restore_bounds.py`, with an expected failure for the lost disk.
