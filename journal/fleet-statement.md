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

## Details that left the manual

These describe commit 9908dcd4.

### The fleet statement (trust.md)

One statement holds every revoked key, the servers' addresses, the two switches, the minimum approval serial and the settings of groups. Each command that changes one of these signs a new statement with the operator's certified key. The store gives it the next number, and the command sends it to every server and names those that did not confirm it. `dpsplit fleet show` prints the statement and the number that each server holds.

Every process keeps the highest statement in `data/ROLE/NAME/fleet-statement.msgpack`. A server can relay a statement or withhold it, but cannot alter it. A device's copy has neither the revoked devices nor the groups. Servers exchange those in chunks of 64 KiB, and only the chunks that the receiver lacks, so a revocation sends at most 64 KiB, and 17 kB more per million revoked keys.

| Process | Asks | How often |
| --- | --- | --- |
| Edge, coordinator, feed service, MQTT broker | Three random accountants, or all after a poll that none has answered, and two random edges | Each second |
| Accountant, aggregation helper, or the only edge | One more random server, if none of those has a current statement | With each poll |
| Operator's or monitor's command | The store, the accountants and two edges, until one replies | Before its calls |
| Device | Its edge, then other servers, each after a pause of up to 0.1 s per edge of the fleet | When a server names a newer statement that concerns devices |

A restarted edge or accountant serves no device until a server that is itself current has replied, because its own disk may be old. An edge that restarts while the whole control plane is down therefore needs one other running edge. A new statement needs the store, but no accountant.

A command that signs a statement first asks every server for its statement, for up to 2 s. Once a majority has confirmed the highest one, it waits only 0.2 s for the others, unless that statement precedes the last restore.

A restore lowers no number. If it has lost statements, the servers that still hold them pass them on, and the next command builds on the highest that it reaches. If a backup from before a rotation is the only copy left, its signature is no longer valid, and `dpsplit fleet publish --unverified` signs its content again.

`python -m benchmarks.statement_latency` measures the time until the last of three edges applies a statement. These are the worst of five runs with etcd, on a 32-core Xeon with a load average of 60 to 70.

| Revoked devices | From the start of `dpsplit offloading stop` | From the commit, if the operator reaches only the store |
| --- | --- | --- |
| 1 | 2.3 s | 1.3 s |
| 1,000,000 | 3.7 s | 0.7 s |

### Revocation (trust.md)

Revocation is permanent: if a later statement omits a key, each process that knew of its revocation keeps it in `fleet-statement.msgpack.omitted-1`, and the next command of such an operator lists it again. It covers every key that the name has had, and is limited to 4,194,304 keys of devices and 1,000 of other roles. A million keys take 130 MB of every server's memory. To reuse a server's or operator's name, delete its credential directory and enrol it. The devices of a revoked server, or of an edge whose certificate has expired, move to another one. A revocation that would leave most store members down or without a valid key is refused; a new key counts once its member runs.

`init` of releases 0.1 and 0.2 kept no list of its keys. So in a deployment from release 0.3 or earlier, `revoke` also covers every certificate of the name that such a release signed. That takes one more entry, which servers of those releases do not understand. Enrol the name's next key with this release.

What else a leak requires depends on the role of the key.

| Leaked key | Steps after `dpsplit revoke` |
| --- | --- |
| Device | Move its account to a new board. Distrust its counts from 24 hours before the leak, since a replay can add to those. Until the revocation, the key can also delay the other replays of an edge. |
| Store member | Enrol a new key at once, then rotate. The other two members refuse the key on `peer_port` and remove its member, so the store stops if one of them does. While the store is down, `enroll sign --role store` still writes the bundle, and exits with status 1; repeat it later to log the key. |

Until it is revoked, an operator's key can write every record of the store and sign any statement, including one that revokes the servers or the other operators. Keep it off the servers. It cannot use up the statement numbers, because a certificate may sign only up to a number that grows with its expiry date. If a stolen key has signed its highest number, a command tells you to run `dpsplit enroll renew`, after which your own certificate can sign the revocation.

If every operator's key is lost or revoked, the holder of `authority/` creates a new one, which revokes the others before they can learn its key:

### Switches (trust.md)

After `dpsplit offloading stop`, edges refuse releases and accountants raise no grant, but rounds continue. After `dpsplit rounds pause`, no further round opens. Each has a `resume`. A camera that learns of a stop or a revocation from another server shows it to its edge. If that edge cannot fetch the statement within 6 s, it serves no device until it can. An edge that reaches no other server, and hears from no such camera, goes on serving until its devices' grants end. An edge whose control process hangs asks its devices to move after 6 s, and serves none after about 16 s. The command names both as unconfirmed.

### Adding, moving and removing servers (trust.md)

A machine keeps an address from its own file, such as a forwarded port, unless the statement has retired that very address. `fleet publish` retires those of the previous statement, and for the first operator also those of `dpsplit init`. In a deployment from release 0.3 or earlier that has no statement, publish once before step 1. A server can return to a retired address. For that, `fleet publish` and `restore` use each store member of their own file that answers. Return etcd members one at a time, or all three at once. A camera that was off meanwhile learns the new addresses from any edge or accountant that it still knows, so never move all of them at once.

### Rotation (trust.md)

Three steps replace the certificate authority and both signing keys while the fleet runs. Accounts and stored versions stay valid. An earlier backup still restores, but its older versions and its statement then lack a valid signature.

After each step, distribute the credentials as for a renewal, also to the helper, restart one replica at a time, and back up `authority/`. Each step first reads the revocations from the fleet statement, so no new key reaches a revoked host even if `authority/` is an old copy.

A step is refused until every server and device has run with the previous one's credentials; operators and monitors are not checked. `--force` lists the missing hosts and asks, and cuts them off until they install a current bundle. `rotate finish` signs the stored versions again itself, after which a coordinator that missed `switch` commits none. If hosts missed the whole rotation, first delete their `authority.pem`.

The statement records each step and the rotation's new keys, so several operators can work during a rotation:

| Case | Result |
| --- | --- |
| Two commands use one `authority/` | `rotate` waits for the other command, or that waits for `rotate`. |
| A host was renewed with such a copy | The next step counts it as missing, unless it runs release 0.3 or earlier. |
| An accountant, coordinator or store member is revoked after `switch` | It already holds new keys. `rotate finish` completes, names it and exits with status 1; run another rotation. |
| An operator's credentials are two steps behind | That operator changes no statement until it has installed its current bundle. |

Every bundle is signed, and has a number that grows with each step. A host refuses a bundle without a signature or with a lower number, and keeps the revocations that it already has. `dpsplit enroll renew BUNDLE` replaces such a bundle. If a finished rotation has retired its authority, sign the host's request again instead.

### Protocol versions (trust.md)

Every procedure call names its protocol version. A server refuses a version that it does not serve, and says which side to upgrade. The caller treats that as an outage and tries another server. `dpsplit status` counts the devices that are refused for an old version.
