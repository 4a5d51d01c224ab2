# Bug 717: the earlier hosts of moved members restart the store

**Found by** a tester of the fixes of bugs 710 and 711. Two members had moved, and the third lagged. After a power failure, both earlier hosts booted first, and restarted the store from the lagging disk. The current hosts joined it, and an acknowledged enrolment was lost. One earlier first host alone kept cancelling the current one's restart. The fix of bug 711 had widened both.

**Cause.** A retired host has its successor's key, and only an admission checked its address.

**Fix.** The request that stops a member names the caller's host, and a member refuses it if its statement has retired that. A first version named all three, which would have refused a member that reaches the others through a tunnel on a retired host such as 127.0.0.1. The exception of bug 711 now applies only on a member that has returned to a retired address itself, or whose file names a single retired member, which is the one old disk that the store tolerates.

**A regression.** The first fix lacked that second case. A tester returned one member and restarted the others before `fleet publish`, which then had no quorum. `test_members_return_to_retired_addresses` shows it.

**Cost.** Two members cannot return to retired addresses at once. A first supervisor of release 0.3 names no host.

**Test.** `test_earlier_hosts_do_not_restart_the_third_member` in `tests/store/test_etcd_recovery.py`. The expected failure beside it shows the supervisor of release 0.3, which is open. No fix is left to try: refusing a request without a host would block a restart during the upgrade, and a connection's source address differs behind NAT.

**Closed** by protocol version 3: a member refuses every call of an earlier supervisor, so each request to stop names its host. The expected failure imitated that supervisor, and is deleted.
