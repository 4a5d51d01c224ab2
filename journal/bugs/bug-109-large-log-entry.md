# Bug 109: one large log entry of 0.2 stopped all counting

**Found by** the round's opening testers. After the upgrade no edge got a line, and `status` exited 0.

**Cause.** The entry exceeded the store's value limit, and the feed service swallowed that permanent error.

**Fix.** The service writes such an entry in parts of 16 cameras, which readers already merge. Splitting in the migration was rejected: it would not repair a database that 0.3.0 has migrated. Any error other than an outage now shows in the service's health.

**Tests.** `tests/administration/test_earlier_records.py` fails at bbe796b. The testers' script fails before and passes after.
