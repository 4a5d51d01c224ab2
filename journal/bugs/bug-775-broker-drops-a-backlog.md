# Bug 775: the shipped broker dropped acknowledged crossings for a slow reader

- Found by: a tester.
- Symptom: after 6 minutes without the feed service, a reader that took 20 ms per message got 3,174 of 4,187 crossings.
- Cause: Mosquitto queues 1,000 messages per reader by default, and the service publishes its backlog at full speed.
- Fix: the limit is 256 MiB per reader. The same run now gives 4,194 of 4,194.
- Raising the count alone would not do. In Mosquitto 2.0.11's `db__ready_for_flight`, only that count bounds a slow reader's unsent detections. So the proxy now reads every packet at once, and drops those of QoS 0 above 64 MiB. With 500 MiB sent to a stalled reader, the proxy grew by 66 MiB and Mosquitto by none.
- Cost: that memory, and the proxy parses the length of each packet that it sends.
- Still open: a reader that is further behind loses the later crossings, and only Mosquitto's log says so. No fix is left to try: any queue has a limit, and making the service wait for the slowest reader would let one abandoned session stop all others.
- Tests: tests/pki/test_broker_sessions.py, with an expected failure for the limit.
