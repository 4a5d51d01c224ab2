# Mosquitto without packet rewriting

## Problem

The broker's proxy rewrote every CONNECT packet, added hidden subscriptions, reordered a slow reader's messages, and parsed and repaired Mosquitto's private session file. That was 640 lines in four files, which depended on one version's internals. Only two things are particular to this product: a role has its topics, and a revoked key loses its access at once.

## Options

| Option | Finding |
| --- | --- |
| Mosquitto ends TLS, with its dynamic-security plugin and a process that deletes revoked clients | Not built. The plugin admits only listed users, and knows them by subject. Our certificates name a role, not a key, so all would have to be issued again. Enrolment is offline, so the broker would also need a list of the valid keys, and each new reader a further step. |
| Mosquitto's `crlfile` | It takes serial numbers, which no release has recorded, and ends no open connection. |
| A Unix socket per role | Tried for bug 776: a loaded session has no listener, and gets no messages. |
| **The TLS proxy that etcd needs anyway, with a private certificate per role towards Mosquitto** | Chosen. Mosquitto's `use_identity_as_username` replaces the rewriting. Existing certificates and saved sessions stay valid. |

The proxy still reads a publisher's first packet, and refuses a will or a reader's client identifier. Mosquitto has no setting for either. Without them, a revoked edge could publish once more (bug 843), and any edge could end a reader's session.

In 2.0.11's `db__ready_for_flight`, only `max_queued_messages` bounds a slow reader's unsent detections, and the same setting bounds its queued crossings. So the proxy never makes Mosquitto wait, and disconnects a reader at 64 MiB. That needs no parser, and the reader's session keeps its crossings.

## Cost

4,000 messages of 50 kB from one publisher to one reader, alternating, on a busy machine. The second column includes both clients.

| Code | Mosquitto's CPU time | The proxy's process |
| --- | --- | --- |
| Before | 0.18, 0.18, 0.23 s | 2.74, 2.76, 2.72 s |
| With the inner TLS connection | 0.50, 0.54, 0.55 s | 2.99, 3.12, 3.05 s |

That is about 0.17 ms more per message. Lost are the repair of a damaged session file, shared subscriptions and Clean Start sessions across a restart, and crossings that overtake detections. Before 2.0.15, Mosquitto also never expires a session that it has loaded. Their tests went with them.

This supersedes the mechanisms of bugs 775, 776, 880 to 883 and 887.

## Details that left the manual

These describe commit 9908dcd4.

### MQTT (control-room.md)

With a [`[feed]` table](configuration.md#feed), edges publish each device's newest frame to `dpsplit/detections/EDGE`, up to 100 per message, and a feed service publishes each stored crossing to `dpsplit/crossings/EDGE`. With several services, only the first that reads a crossing publishes it, and one whose broker connection and disk work goes first.

- Messages use MQTT 5, unretained. Detections have QoS 0: a slow broker loses some, and a frame above its maximum packet size is dropped. A large district publishes less often.
- Crossings have QoS 1, and wait on the service's disk until the broker acknowledges them, for up to 24 hours or 1 GiB. If a service stays away from an edge for 60 s, as one that has lost its disk does, another publishes what it had left. If the edge is gone too, or cannot read them, that one publishes them from its own last reports. That, a crash, a lost connection, or a stop in which the broker does not answer within 2 s can repeat an event, with the same fields. A service is unhealthy after 10 s without the broker, and while the broker refuses any of its crossings. It retries those, and publishes later ones meanwhile.

That service runs `dpsplit serve broker`, which binds `feed.host` or `--listen-host`, ends TLS, and passes each connection unchanged to its own Mosquitto process. The certificate decides what a client may do, and its user name and password are ignored.

| Role | Access |
| --- | --- |
| Edge, feed service | Publishes detections or crossings. It must use MQTT 5, a client identifier that starts with `dpsplit`, and no will. |

| For a reader | Limit |
| --- | --- |
| Queued crossings, with QoS 1 | 256 MiB, also while a persistent session (`mosquitto_sub -c -q 1 -i ID`) is away. Later ones are dropped. To end an abandoned session, connect once without `-c`. |
| Unsent messages | At 64 MiB the reader is disconnected, and keeps its session. Crossings wait behind detections, so read the two on separate connections. |
| A restart of the broker | Sessions are saved in `data/monitor/feed-broker/mosquitto.db` at a stop and every minute, so a crash loses up to a minute of a queue. Mosquitto saves neither shared subscriptions (`$share/`) nor a session that began with Clean Start. Before 2.0.15, it never expires a session that it has loaded. |
| A damaged `mosquitto.db` | If Mosquitto cannot load it, the broker exits and names it. Move it away, which ends every session. |

The broker asks the accountants and edges for the fleet statement each second, so the firewall must allow that. It closes a revoked key's connections, and after its start admits nobody until one of those servers has replied. A revoked reader's persistent session stays, and still takes its part of a shared subscription: restart the broker, and subscribe the group's other readers again. A broker of your own knows no revocation, so withdraw a key's access there yourself.
