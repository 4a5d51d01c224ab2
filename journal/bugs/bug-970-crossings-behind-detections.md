# Bug 970: a slow MQTT reader's crossings waited behind its detections

**Found by** a tester, as a lead, and reproduced by a developer. `mosquitto_sub -q 1` read 1 MB/s of both topics, while 3 MB/s of detections and four crossings a second were published for a minute. Twenty seconds later it had 93 of 240 crossings, up to 52 s late.

**Cause.** The proxy of bug 775 kept up to 64 MiB of detections in the same buffer as all other packets. Mosquitto sends only a few crossings before it awaits their acknowledgements, so they fell further behind for as long as the reader was slow.

**Fix.** Messages of QoS 0 wait in a queue of their own, which all other packets overtake. The transport and the kernel each take about 64 KiB of them. The same run then gave 240 of 240, within 1.5 s. One run each.

**Cost.** A crossing can arrive before earlier detections. MQTT orders messages only within a topic and QoS.

**Test.** `test_crossing_overtakes_the_detections_that_wait_for_a_slow_reader` in `tests/pki/test_broker_sessions.py`.
