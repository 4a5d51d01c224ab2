# Bug 843: the broker publishes a revoked client's will

**Found by** a developer, by reading; a test with a real Mosquitto confirmed it. A monitor received the MQTT will of an edge after its revocation. dpsplit's own clients set none, so it takes a stolen key, and gives one message for each connection that was open.

**Cause.** The proxy closes a revoked key's connection, and Mosquitto publishes the will of a connection that ends without DISCONNECT.

**Open.** The proxy parses no MQTT, so a DISCONNECT of its own could land inside a packet.

**Test.** The expected failure in `tests/pki/test_broker.py`.

**Left to try.** Read the flags of the first packet, and refuse a CONNECT with a will.
