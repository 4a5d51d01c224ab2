# Bug 124: a moved etcd member never rejoined

**Found by** the round's opening testers, who followed the manual.

**Causes.** Running supervisors admitted the member at its address in their own file, and left its earlier entry in the cluster. They also ignored the fleet statement. And etcd verifies a peer's host against its certificate, which the manual did not say.

**Fix.** A member states its own peer URL in its status and its request for admission. The voter removes its earlier entry by name. Supervisors follow the statement's addresses. The manual has the renewal of the certificate, and `status` asks for it if it was left out: etcd has no option that skips this check.

A tester found that the old and the new host then replaced each other about 40 times in 50 s. A voter now refuses a host that the statement has retired. Only that tester's script covers this.

**Test.** `test_member_rejoins_at_a_new_peer_port_while_the_others_run` in `tests/store/test_etcd_recovery.py` times out at bbe796b. The testers' script passes with that renewal added to its steps; it was not run without.
