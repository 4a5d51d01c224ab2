# Bug 603: a simulation that lost a host exited 0

**Found by** a reading of the history.

**Cause.** Without that host's history, M1 trusts its uploads, and M2 and M7 skip every round that lists one. The report named the host, but called the run passed.

**Fix.** The checks cannot be made without the uploads, so the run fails: `simulate` and `check` exit 1, and still write the whole report.

**Test.** `test_lost_device_host_is_named_in_the_report_of_the_other_hosts` in `tests/simulation/test_simulate_command.py` expects status 1. It asserted status 0 at bbe796b.
