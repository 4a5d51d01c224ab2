# One signed statement in place of six revocation paths

**Problem.** Revocations travelled unsigned: two key prefixes in the store, the accountants' policy call, their list of revoked
credentials, every grant's reply, and the trust file. Each receiver added whatever it heard to a set. So a compromised accountant
could list its honest peer, after which an edge refused the only server that knew the truth. A revoked accountant that still ran
passed the store's refusal on to its devices, of which 7 of 24 took it for their own revocation.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where do device revocations go? | In the signed body, so that every camera downloads 1.3 MB for 40,000; only their digest in the body | The digest. A device's copy omits the list, and `device_number` spares it statements that do not concern it. |
| How is 1.3 MB stored? | Keep one key per revocation and sign afterwards, which is not atomic; parts of one value | Parts, in one transaction. That limits the list to 200,000 keys. |
| How does a restore keep the number rising? | Wall time, which one wrong clock ruins; a new statement at each restore, which overrides revocations that only stopped edges still hold | The restore writes the highest logged statement and signs nothing. The next number is above `restore_version` times a million, and builds on the highest statement of any server that answers. |
| Does a configured address or a published one win? | Either rule alone breaks something: a moved server, or a camera behind port forwarding | The statement lists retired addresses, and only those are replaced. |
| What applies after an upgrade, before any operator has signed? | Nothing, which admits revoked keys; refuse all service, which blocks `up` | The old records travel as an unsigned number 0, only along the old path and only to servers with old credentials. |
| Pull or push? | Polling alone needs an accountant, and grants now outlast one | Both. A server that is not yet current takes no push, because it may not know that the signer is revoked. |

Fetching a statement ignores revocations in both directions. Without that, a false revocation could never be corrected, and a
revoked edge would not learn that it should close its sessions.

A server's own refusal has its own error code, which a server's client turns into an outage. That covers every nested call. The
first attempt did the same for "this role may not call that procedure", which hid programming errors, and was undone.

## Holes in the first version, found by reading it as each compromised role

- `revoke` took the keys of a name from the action log, including the part that coordinators write. A coordinator could have had an
  honest key revoked under its own name, or broken the log. That part is no longer read, and the authority records what it certifies.
- An accountant could report a rollback after each `reconcile`, and `revoke` refused to run on a rolled-back store.
- An accountant could set `is_revoked` in an account, and the next `budget raise` would have signed it.
- An unsigned number 0 could retire every honest address, or reach an operator and be signed.
- A store could have reported a `restore_version` that used up the numbers.

Each has a test, except the last.

## An operator's key that signs the highest number

A key that was not yet revoked could sign 2^63 - 1, after which no statement could revoke it.

| Option | Result |
| --- | --- |
| Accept only a bounded step | Rejected on paper: the thief repeats the step, and a camera that was off can no longer catch up. |
| Bound the number by the receiver's clock | Rejected on paper: a board without a clock starts in 1970. |
| Bound it by the expiry of the signer's certificate, 2^28 numbers per second | Chosen. Only the authority sets an expiry, no clock is read, and no format changes. `enroll renew` needs no server, and gives room above any earlier certificate. |

The same key can still revoke every other operator first. That locked the fleet's owner out for good, as did a lost key, because `enroll sign` logs each certificate with an existing operator's key. `enroll operator` therefore needs only the authority, and logs with the new key. A thief who watches the log can still race the next `revoke`, or revoke the servers. Closing that needs the authority's signature on such revocations, which is not built.

## A revoked etcd member's peer port

[Bug 405](bugs/bug-405-revoked-member-at-peer-port.md) has since closed it. At first, these options were only reasoned about. Removing the member from Raft does not stop its key from connecting under another
member's identifier. etcd's `--peer-crl-file` takes serial numbers, where the statement has key digests, and does not end open
connections. Restarting the two honest members with a narrower trust file loses the quorum, and a restart needs all three disks. So the
command and the manual name the firewall rule and the rotation.

## Measurements

`benchmarks/statement_latency.py`, ten runs each, etcd, three edges, load average 48 to 56. The command's time includes starting Python.

| Revoked devices | Command with its push | Polling alone |
| --- | --- | --- |
| 1 | 1.01 to 1.56 s | 0.14 to 1.01 s |
| 40,000 | 1.39 to 1.77 s | 0.43 to 0.92 s |

Two polls of 1 s in series bound the second column at about 2 s.

## Lists in chunks

One transaction limited the list to 200,000 keys, which half a fleet's replacement uses up. Every change, even a stop, sent up to 6.4 MB to each of 200 servers, and appended 8.5 MB to the operator's change log. The groups' table adds up to 5 MB.

| Option | Verdict |
| --- | --- |
| Individually signed revocations, merged by union | Not built. A server could not show that it has them all, and a restore and a rotation would need a second path. |
| Dropping the keys whose certificate has expired | Not built. A renewal needs the list, and certificates now last six years. |
| Shorter digests | Not built. It only doubles the limit. |
| **Appending, and chunks of 64 KiB that are named by their digests** | Chosen. The signed body is unchanged, and a list below 2,048 keys keeps its format on the wire, in the store and in the log. An old sorted list is a valid prefix. |

- Chunks' digests are unsigned, so a relay can attach others. It can waste a receiver's memory up to the list's limit, and cannot alter the list. Downloads of several calls take turns, and a small change takes no turn.
- **A log must stay complete by itself.** A statement names chunks that another operator has written, whose log may be lost. So each operator logs every chunk once.
- The store keeps the groups' table whole, because a change would leave its chunks unused, and deleting them races with another operator's write. So each statement still logs and stores that table.
- A list that is no multiple of 32 bytes would shift every appended key. A successor cuts it first.
- A device already fetched a statement only when its `device_number` rose, and never for a session. At a first boot it now waits for its own edge, so that the model's connection carries it.

With 250,000 revoked keys, a further revocation transfers and logs under 128 KiB instead of 8 and 11 MB. Five runs each, at a load average of 60 to 70:

| Revoked devices | Command with its push | Polling alone |
| --- | --- | --- |
| 1 | 2.0 to 2.3 s | 0.4 to 1.3 s |
| 1,000,000 | 2.4 to 3.7 s | 0.3 to 0.7 s |

Every server still holds the keys as a Python set, and rewrites its whole file at a change.

## Who asks whom

| Process | Asks | How often |
| --- | --- | --- |
| Edge, coordinator, feed service, MQTT broker | Three random accountants, or all after a poll that none has answered, and two random edges | Each second |
| Accountant, aggregation helper, or the only edge | One more random server, if none of those has a current statement | With each poll |
| Operator's or monitor's command | The store, the accountants and two edges, until one replies | Before its calls |
| Accountant | Every store member | Each second |
| Aggregation helper | The same accountants as an edge | Each second |
| Device | Other servers, then its edge | Every one to three minutes |
| Device | Its edge, then other servers, each after a pause of up to 0.1 s per edge of the fleet | When a server names a newer statement that concerns devices |

A command that signs a statement first asks every server for its statement, for up to 2 s. Once a majority has confirmed the highest one, it waits only 0.2 s for the others, unless that statement precedes the last restore.

A camera that learns of a stop or a revocation from another server shows it to its edge. If that edge cannot fetch the statement within 6 s, it serves no device until it can.

`fleet publish` retires the addresses of the previous statement, and for the first operator also those of `dpsplit init`. A server can return to a retired address. For that, `fleet publish` and `restore` use each store member of their own file that answers.

## Rotation with several operators

The statement records each step and the rotation's new keys. Each step first reads the revocations from it, so no new key reaches a revoked host even if `authority/` is an old copy. Commands that use one `authority/` wait for each other. A host that was renewed with an outdated copy counts as missing at the next step. `rotate finish` signs the stored versions again itself, after which a coordinator that missed `switch` commits none. Every bundle is signed, and has a number that grows with each step.
