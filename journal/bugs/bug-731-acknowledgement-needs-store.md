# Bug 731: an acknowledged alert returned if a service restarted while the store was down

**Found by** one of the round's opening testers, once. A test repeats it with the alert `moved`.

**Cause.** Acknowledgements applied only after the first read of the store, although the service keeps a copy of them.

**Fix.** The copy applies from the start.

**Test.** `test_an_acknowledgement_outlasts_a_restart_of_the_service_while_the_store_is_down` in `tests/feed/test_alerts.py`.
