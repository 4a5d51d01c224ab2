# Bug 320: a board without a serial number waited for its own lease

## How it showed

A reading of the journal, history and manual found it. After a power loss, such a board gave local results for up to 20 minutes. A bus loses power at every end of service, so that was the start of every day.

## Cause

A reboot changes the boot ID, so the board looked like a second one with a copied key.

## First fix

A board without a serial number is recognised by the CID registers of its eMMC and SD cards, which a copied image does not include. A card whose serial number has under four distinct digits does not count.

This file then said that no fix was left, since a rebooted board and its clone send the same messages. That holds only for an exact copy. Each weak identifier had been rejected alone, but the clones that defeat one are caught by another.

## Second fix

Such a board saves a record with each grant. A new run takes over only if all of these hold:

| Check | The clone that it refuses |
| --- | --- |
| The saved grant is the account's latest | Any image from before the holder's last renewal, such as a golden image or a backup. Of two copies of a board that is off, only the first to start. |
| The key's inode and change time, and the data directory's inode, are the same | A copy of the files of a running board, even on the same machine |
| One disk serial number and one permanent MAC address are the same, if any was recorded | A fresh image of a running board's disk, on other hardware |
| The boot ID differs | A second container, or a file system's snapshot, on the running machine |

None of these asks whether the holder is silent, so a holder in a tunnel keeps its lease. It also replays only within that lease. The accountant stores nothing new, and the record is in the grant's file, so it costs no write.

| Rejected | Why |
| --- | --- |
| A lease of 90 s | A device would stop 90 s into an outage of the accountants, where L6 promises 10 minutes. |
| Take over when no edge has a session of the holder | A holder in a tunnel has none. |
| The same, after every edge has promised to refuse the holder | One edge that is down blocks every ignition, one that restarts forgets its promise, and any clone evicts a bus in a tunnel with its queue. |
| The holder renews before it sends anything after a gap | A bus that leaves a tunnel during an outage of the accountants could not offload (L5, L6). |
| Return what the disk records as unspent of the forfeited grant | A rolled-back disk would restore used budget (B7). |

## What is weaker (bug 1260)

A block-level snapshot of a running machine passes every check if it keeps the disk's serial number and the MAC address, as a cloned virtual machine can, or if the board had neither. It must also start before the holder's next grant. That takes about 5 minutes, but a holder that spends nothing gets no new grant. Both then offload until the holder's next renewal fences it, or its lease ends. The clone of a virtual machine that keeps its product UUID could already do so. Both runs are charged, so no budget is exceeded, but frames of one camera can get two payloads.

A board still waits if the power fails between the accountant's commit and the write of the grant, or after a lost reply.

## Tests

`tests/accountant/test_lease.py` reboots a real `AccountLink` with mock kernel attributes, and has one clone for each check. No real board was tested.
