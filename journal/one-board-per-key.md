# One board per key

**Problem.** A new run fenced the old one only at its next reservation. Until then, two boards with one key released the same
frames at two edges.

| Option | Why not |
| --- | --- |
| Edges check each session's incarnation with the accountants | A release has left the device before an edge can refuse it. |
| A lease under 10 s, so that any restart can wait it out | Renewed every 2 s, it costs 20,000 writes/s at 40,000 cameras, and a 10 s accountant outage stops the fleet. |
| The newest board wins, after waiting | Neither releases while it waits, and a crash loop must carry the wait over. |
| Expiry by the accountant's wall clock | A clock step admits the second board early. |

These were rejected on paper. **Chosen:** the first board keeps a 90 s lease, which every reservation renews by writing the
account. That is about 1,140 writes/s at 40,000 cameras.

- A board is its boot identifier and the inode of its locked key file, so a restarted process never waits.
- No two clocks are compared. The device counts from sending its request. Each accountant samples the store's revision once a
  second; an account whose revision the store had passed 92 s ago is expired. A board that was off overnight starts at once.
- The cost: a board that loses power and boots within 92 s waits for the rest. So does one whose accountant has just started.
  Leases have since grown to 20 minutes, and [bug 320](bugs/bug-320-lockout-after-power-loss.md) removed that wait.

**A wrong guess.** Writing on every reservation looked harmless. An existing test then hung: it reserved between each read and
write of an operator's change. A device could always have done that to its own revocation, by raising its frame count. After a
conflict the operator now writes the revoked key alone, and accountants refuse it from the next policy poll.

With leases of 20 minutes, an accountant that has just started waits a whole lease before it admits a board that it does not recognise. A restore can lose a lease. Its holder takes it again within a minute of its edge serving the restored model, or at its next renewal if it has a group's version, and a board that was already waiting waits up to 20 minutes more.
