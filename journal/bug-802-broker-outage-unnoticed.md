# Bug 802: the broker's certificate expired while everything reported `ok`

**Found by** a tester. MQTT stopped at the next reconnection, and `status` exited 0 without a warning.

**Cause.** `status` knew only the certificates of servers and their callers, and no health check covered the broker.

**Partly fixed.** Edges report the expiry of the broker's certificate, so `status` warns 60 days ahead.

**Open.** `connect_broker` can report an outage of 10 s, but the feed service does not yet pass it `health` and `is_required`. Edges should stay healthy, since a broker's outage would otherwise mark every district as failed.

**Test.** `test_outage_and_certificate_expiry_of_the_broker_are_reported` in `tests/clients/test_mqtt.py`.
