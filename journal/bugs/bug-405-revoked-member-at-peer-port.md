# Bug 405: a revoked store member could read and change the store through etcd's peer port

- Found by: a reading of the journal and the manual.
- Cause: etcd ended TLS itself, and trusted every store certificate of the authority.
- Fix: etcd listens on a Unix socket. A child of the supervisor serves `peer_port`, with the proxy that the broker uses, and closes a revoked key's connections.
- That alone does not suffice: etcd also calls each member of its configuration, and Raft messages pass both ways on those calls. So the other members remove a member whose key is revoked, if two voters remain. They know its key from its own connections.
- Rejected on paper: `--peer-crl-file`, which takes serial numbers that nobody has recorded, and ends no open connection; a proxy in the supervisor's event loop, whose scans would delay heartbeats.
- A consequence: with two members, the restart of one stops the store until the third has a new key, and `enroll sign` needed the store. For a store member, it now writes the bundle without the store, exits with status 1, and is repeated later.
- Cost: one process of 39 MiB per member. Three alternating runs on three cores, at a load average of 57, with the updates of `benchmarks/store_speed.py`:

| | Idle update, median | Updates/s, 10,000 keys |
| --- | --- | --- |
| Before | 7.1, 6.8, 6.5 ms | 17,692; 19,263; 21,680 |
| After | 6.5, 8.3, 7.5 ms | 17,820; 18,271; 19,832 |

- A tester then revoked one member while another was down, which left no quorum. `revoke` now refuses that. If the third member's rejoining begins just after that check, the revoked voter cannot be removed, so the valid one stops after 15 s.
- Another fault of the first version: a proxy whose supervisor had ended logged a traceback for each open connection.
- Tests: tests/pki/test_member_revocation.py, which passed with etcd 3.4 and 3.5, and tests/pki/test_revoked_roles.py.
