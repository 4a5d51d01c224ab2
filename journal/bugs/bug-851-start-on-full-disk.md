# Bug 851: a stopped feed service could not start on a full disk

**Found by** a tester, as a lead. After a clean stop it exited with status 1, so its stored counts and the cameras' states were out of reach.

**Cause.** SQLite deletes its shared memory file when it closes, and needs 32 KiB for a new one even to read.

**Fix.** A service writes a file `reserve` of 128 KiB when it stops, and deletes it when it starts. Keeping SQLite's log files was rejected on paper, since they would stay beside a database that an operator puts back. A first start and an upgrade still need room.

A second tester filled the disk while the service ran, and it still could not start. The checkpoint at a start had to grow the database by the log's new pages. On a full disk, a start now synchronises the log instead, as it does beside a backup. That also applies to an edge's reports and the SQLite store. If an edge has reports that the service cannot store, it runs but refuses count queries, and names the disk as the cause. That is the backlog at a start of bug 226.

**Test.** `test_a_service_that_has_stopped_starts_and_answers_on_a_full_disk` in `tests/feed/test_failures.py`.
