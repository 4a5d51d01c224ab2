# Bug 802: the broker's certificate expired while everything reported `ok`

**Found by** a tester. MQTT stopped at the next reconnection, and `status` exited 0 without a warning.

**Cause.** `status` knew only the certificates of servers and their callers, and no health check covered the broker.

**Fix.** Publishers report the expiry of the broker's certificate, so `status` warns 60 days ahead. A feed service without the broker for 10 s is unhealthy, with the cause. Edges stay healthy, since a broker's outage would otherwise mark every district as failed.

**Test.** `test_outage_and_certificate_expiry_of_the_broker_are_reported` in `tests/clients/test_mqtt.py`.
