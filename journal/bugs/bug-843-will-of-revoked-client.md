# Bug 843: the broker publishes a revoked client's will

**Found by** a developer, by reading; a test with a real Mosquitto confirmed it. A monitor received the MQTT will of an edge after its revocation. dpsplit's own clients set none, so it takes a stolen key, and gives one message for each connection that was open.

**Cause.** The proxy closes a revoked key's connection, and Mosquitto publishes the will of a connection that ends without DISCONNECT.

**Fix.** The proxy reads a publisher's CONNECT packet up to its flags, and refuses one with a will. Sending a DISCONNECT at the revocation was rejected: it could land inside a packet.

**Cost.** A program of your own with an edge's or a feed service's key cannot set a will.

**Test.** `test_will_of_a_revoked_edge_reaches_no_monitor` in `tests/pki/test_broker.py` was an expected failure.
