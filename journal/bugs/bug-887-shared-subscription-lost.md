# Bug 887: a restart of the broker drops a shared subscription

- Found by: a tester.
- Symptom: a reader of `$share/billing/dpsplit/crossings/#` with a persistent session was away during a clean restart, and got 0 of 48 later crossings. A reader of the plain topic got all. Its CONNACK says that the session is present, so a reader that subscribes only for a new session gets nothing from then on.
- Cause: `persist__subs_save` in Mosquitto 2.0.11 writes only a topic's plain subscriptions. The session and its queue are saved.
- Fix: the proxy repeats each SUBSCRIBE and UNSUBSCRIBE of a `$share/` filter with the prefix `$saved/`, and withholds the reply. That plain filter matches no message, and Mosquitto saves and discards it with the session, so no second file can disagree with the save. At its start, before any publisher is admitted, the broker subscribes each session to the shared filters of its saved markers.
- Cost: the proxy splits a reader's requests into packets. Publishers' streams are still copied as bytes. A save of an earlier version has no markers, so its readers must subscribe once more.
- Tests: `test_shared_subscription_outlasts_a_restart` in tests/pki/test_broker_sessions.py fails without the fix. The three tests after it cover each protocol version, ended subscriptions and the replies.

**A wrong guess.** The upstream source of 2.0.11 moves only plain subscriptions to a client that reconnects. A first version therefore also subscribed again at each reconnection, and paused the feed services' streams meanwhile. Its four tests of reconnections passed without it: Debian's 2.0.11-1.2+deb12u2 keeps shared subscriptions, probably through its patches for CVE-2024-8376. That part was dropped. An unpatched 2.0.11 was not run.

**Rejected.** Refusing a shared filter in a persistent session would break readers that work between restarts.
