# Bug 501: cameras kept releasing with withdrawn weights

**Found by:** one of the round's opening testers.

**Symptom:** After `models approve --withdraw-earlier` had returned, three cameras released with the withdrawn model for 32 to 54 s.

**Cause:** Only a heartbeat's reply carries the number of the fleet statement, and a session whose releases were answered sent no heartbeat. The camera learned of the withdrawal with its next grant. A revoked edge was noticed as late.

**Fix:** A primary session sends a heartbeat at least every 2 s, on a timer that no pixel affects. The camera itself stops; the edge refuses nothing.

**Alternatives and limits:** A statement number in every reply would cost no datagram, but changes the datagram protocol, so that edges and cameras of 0.3 could not mix with new ones.

**Cost:** One more datagram in each direction per 2 s, which is 3.3% at 15 frames/s by calculation.

**Test:** `tests/device/test_heartbeats.py`.
