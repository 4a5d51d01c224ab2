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

## Who publishes a crossing

With several feed services, only the first that reads a crossing publishes it, and one whose broker connection and disk work goes first. If a service stays away from an edge for 60 s, as one that has lost its disk does, another publishes what it had left. If the edge is gone too, that one publishes them from its own last reports. That, a crash, a lost connection, or a stop in which the broker does not answer within 2 s can repeat an event. A service is unhealthy after 10 s without the broker, and while the broker refuses any of its crossings. It retries those, and publishes later ones meanwhile.
