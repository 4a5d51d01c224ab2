# Bug 972: a clean stop of a feed service could repeat MQTT events

**Found by** a reviewer, who read the code after a script with five clean stops had once published another number of crossings than it stored. That run's log was lost, so it may have had another cause.

**Cause.** SIGTERM cancelled the publisher between sending a page and deleting it from the queue, so the next start sent it again.

**Fix.** A stop waits for the page in flight, and begins no other. On real processes, six stops of two services then took at most 0.6 s, and 18 of 18 events arrived, none repeated.

**Cost.** A stop takes up to 2 s longer while the broker or the disk does not answer, and can then still repeat that page.

**Test.** `test_a_clean_stop_leaves_no_acknowledged_crossing_in_the_queue` in `tests/feed/test_crossing_events.py`.
