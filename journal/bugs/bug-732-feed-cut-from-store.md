# Bug 732: `status` exited 0 while the feed service could not reach the store

**Found by** a tester. `lines import`, `acknowledge` and `sign-in` failed, and every server was `ok`.

**Cause.** The service left every failed read to the store's own health.

**Fix.** It is unhealthy once it has not read the store for 10 s in which the accountants have. During the store's own outage it stays healthy, since it still stores counts.

**Test.** `test_a_service_is_unhealthy_while_only_its_own_link_to_the_store_is_cut` in `tests/feed/test_links.py`.
