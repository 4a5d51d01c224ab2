# Bug 709: a large store on slow disks never restarts

**Found by** a developer, from the code, while working on [bug 123](bug-123-manifest-growth.md). Release 0.3 has it too.

**Cause.** When all members restart, each copies its data and starts etcd on the copy. The copy, the start and the whole call each had 120 s, at any size. A store at the default quota needs over 70 MB/s for the copy alone, and every retry begins again. Conversely, the comparison of two disks had 30 minutes at any size, for which a host that lost power meanwhile would have stopped the restart.

**Fix.** Those timeouts are 120 s plus one second per 5 MB of the member's data. Each member reports that time when it is stopped, in an optional field. A download from another member keeps at least 30 minutes.

**Cost.** A host that loses power during the restart of a store of 8 GiB can delay it by 30 minutes, unless the first member is restarted.

**Test.** `test_large_store_restarts_from_slow_disks` in `tests/store/test_etcd_recovery.py`, with a slow `cp` and shortened timeouts. No store of that size was restarted on slow disks.
