# Bug 711: the store cannot return to an earlier address

**Found by** a tester of the operator's tools. After one move, the store was restored at its first address. `restore`, `fleet publish` and `revoke` all called the lost one, and three etcd members never formed a quorum.

**Cause.** A retired address of a file is replaced by the published one. Only a new statement ends that, and it needs the store.

**Fix.** `fleet publish` and `restore` use each configured member that answers. An etcd member calls and admits another at its retired, configured address while that answers and the published one does not.

A fallback in every client was rejected: the earlier host of a moved store can still run, and an accountant with an old file would then spend from outdated accounts.

**Cost.** Both commands wait up to 2 s for a configured member that is silent.

**Tests.** `test_store_returns_to_its_earlier_address` in `tests/pki/test_server_moves.py`, and `test_members_return_to_retired_addresses` in `tests/store/test_etcd_recovery.py`.
