# Bug 402: One edge's mistyped host crashed other processes

**Found by** the round's opening testers.

**Symptom.** With `host = "ADDRESS:PORT"` in one edge's own file, the feed service, the coordinator, `status` and
another district's camera ended with a ValueError.

**Cause.** Nothing validated a host. The accountants relayed it, and `URL.build` raised an error that no caller catches.

**Fix.** `is_valid_host` is applied to the configuration, to an announcement, to a received list and before a call,
where an invalid host is an outage of that server. A stricter pattern in the message was rejected, because one bad entry
from an older accountant would invalidate the whole list.

**Cost.** A file with such a host no longer loads. An international name needs its `xn--` form.

**Test.** `tests/transport/test_invalid_hosts.py`.
