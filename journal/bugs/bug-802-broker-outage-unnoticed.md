# Bug 802: the broker's certificate expired while everything reported `ok`

**Found by** a tester. MQTT stopped at the next reconnection, and `status` exited 0 without a warning.

**Cause.** `status` knew only the certificates of servers and their callers, and no health check covered the broker.

**Fix.** Edges report the expiry of the broker's certificate, so `status` warns 60 days ahead.

A feed service is unhealthy after 10 s without the broker. Edges stay healthy, since a broker's outage would otherwise mark every district as failed.

**Test.** `test_outage_and_certificate_expiry_of_the_broker_are_reported` in `tests/clients/test_mqtt.py`, and `test_crossings_outlast_an_outage_of_the_broker_which_is_a_problem_and_a_restart` in `tests/feed/test_crossing_events.py`.
