# Long grants, and calls without a connection

**Problem.** With 40,000 devices, the loss of one accountant and of the store's leader left 32% of the fleet offloading, for 190 s. A
grant lasted 20 to 80 s, every device held a TLS connection, and a timeout closed it. A handshake costs about seven renewals, so
the devices that reconnected starved those that were connected, whose timeouts then closed further connections.

**Method.** `benchmarks/control_plane.py`: 5,000 devices with the production `AccountLink`, three accountants and three etcd members.
Each accountant gets 1/8 of a core, which stands for 40,000 devices on a whole core, and its queues and store batches shrink alike.
The machine was shared, at a load of 18 to 66 on 32 cores. Each figure is from one run. For TLS, a light HTTP client replaced
aiohttp, which saturates the load processes.

| Design | Double fault at 1/12 core: lowest share of devices offloading | After all restart, at 1/8 core: seconds to 95% |
| --- | --- | --- |
| Release 0.2 | 81% after 150 s, and still falling | 80 (92 with unscaled queues) |
| Long grants and backoff alone | 100% | 63 |
| Datagrams and backoff alone, with grants of 80 s | 99.98% | 13 |
| Both | 100% | 13 |

**A wrong guess.** The double fault did not reproduce at 1/8 core, in two runs: release 0.2 kept 99.98% and 100%. This processor is
faster than the hosts on which it failed, so the comparison uses two thirds of that CPU. The collapse has a threshold, which is why
one full run passed and the next did not.

Each change removes the double fault alone. Only datagrams shorten a restart, since a new run has no grant. Only long grants outlast an
outage: with every accountant dead for 600 s, 2,500 devices lost no second. A simulation of four devices without accountant, store
and coordinator for 600 s, in which both edges restarted, offloaded 99.99%.

## Calls

| Option | Verdict |
| --- | --- |
| Batches through edges | Not built. The prototype restarted in 24 s against 31 s for datagrams, but a grant would depend on an edge, and requests would need signatures all the same. |
| Datagrams signed by the device, replies signed with the accountants' shared key | Not built. Spend would travel in plaintext, and a revoked accountant could still sign. |
| Datagrams under a key from ECDH of the two certificates' keys | Chosen. One ECDH replaces a verification and a signature, encrypts as well, and names the single accountant. |

- The accountant checks the device's key against its account, and parses no certificate. It therefore cannot see that a certificate has
  expired. The device stops by itself, and edges refuse it.
- The key is static, so there is no forward secrecy. The messages hold totals and settings, and nothing from a frame.
- A request has a deadline on the server's clock. The device learns that clock only from authenticated replies: from the plain reply
  with the certificate, a forger could have obtained a request that is valid in the future.
- A cap on running requests and the socket's buffer shed overload for free. Offered 200, 400, 800, 1,600 and 3,200 renewals/s, the scaled
  accountants answered 200, 399, 793, 833 and 822.
- Unscaled, with 400,000 accounts and their 1,520 renewals/s, three accountants took 0.93 cores together, and the three store members
  2.8. A first run at a machine load near 80 answered only 1,075/s, with the load generator 3.5 s late.
- An unscaled restart of 40,000 devices gave no valid figure, twice: six load processes fell about 50 s behind, and their own timeouts
  multiplied the calls.

## Grant sizes

A run reserves 30 s plus twice its age, and renews below 10 s plus three quarters of its age. Growth by spend was rejected on paper: a
quiet camera would meet an outage with a quarter of the time. A grant that grows only as fast as the age needs about 30 renewals to keep 10 minutes in reserve,
against 8. A small budget would lose most of itself in one restart, so a grant takes at most a quarter of what is left.

After every accountant has failed once, a device waits for a sixth to a third of the time that it has left. An outage still adds some
calls: 23 a second over the 750 s from its start, against about 10 in steady state, and 830 that those accountants can answer at 1/8 core.
That misses "no outage adds calls", and stays. A device has at most about 5 minutes between a renewal and its reserve of 10 minutes, and must
try all three accountants in that time in case only two are dead. In steady state it makes one call in that time. Waiting a whole
renewal interval after each failure would meet the target, and would break L6 after a partial outage.

## The lease

A lease of 20 minutes would have kept a bus dark after each power cut. No file lock is host-wide: containers have their own `/run`, and
their own inodes in `/sys` and `/proc`. An abstract socket is exclusive within a network namespace, so the board's identifier is its serial
number together with that namespace. Two live processes then never share one. Without a serial number a reboot waits, and so that a crash
loop waits little, the lease grows with the run from 90 s. No real board was tested; the tests read the serial number from a file.

## Later changes

- A new run also reserves twice the time that it has waited for an accountant.
- A live camera takes the steady grant as soon as an edge has served it; [the replay](replay.md#the-grant) says why.
- From 20,000 accounts on, `dpsplit status` and the feed services see a scan of the accounts that is up to 25 s old per 40,000 of them.

The outage above is `benchmarks/control_plane.py outage --outage-s 600 --device-count 2500 --store sqlite`.
