# Independent review of the datagram calls

A model that wrote none of it compared [the datagram calls](datagram-sessions.md) with "Links" in `docs/architecture.md`, at commit 8d8a853a or just after. It read the protocol, both ends of the transport, and the handlers of `open_session`, `confirm_upload`, `present_certificate` and the accounts' common update. It ran three probes against the echo server of `tests/transport/test_datagram_calls.py`. This is a short review, and no formal analysis.

## Findings

| | Finding | Evidence | Remedy |
| --- | --- | --- | --- |
| 1 | **`confirm_upload` answers anyone.** The transport proves only that the caller holds some key, and leaves the name to the handler. This handler checks none. A host with no enrolment, or a revoked camera with a new key, can ask whether a named camera has uploaded in this round. The success also removes that name from the outdated devices. | A fresh key reached the echo handler as `victim`. The handler was read, not run. | Require the key of that name's session or upload. Better, give datagram handlers a type that is no `Identity`, so that the next one cannot forget. |
| 2 | **Anyone can cost an accountant a read of the store, and learn which names are enrolled.** The limit of 8 calls is per key, and keys are free. "Is not enrolled" differs from "is not the enrolled key". | Read | Use one message, and state the limit in the manual. |
| 3 | **Strangers' replies are remembered for up to 30 s, with no limit on their number.** Only the rate of signature checks bounds them. | 501 calls with fresh keys left 501 entries. | Forget a `PERMISSION_DENIED` at once, since it changed nothing. |
| 4 | **A call can run twice.** A signed key is not bound to a request, so whoever is on the path can replace a result with any recorded one. The device then seals the call again under a new identifier. The hourly replacement does the same after a lost reply. The first copy can also be held back, so that an opening replaces the session of the second. | One injected key gave two executions. | Such an attacker can drop everything anyway. Say that handlers must tolerate a repetition, as after a timeout. |
| 5 | **"Nothing was done" is not final for a deadline that is too far ahead.** That refusal is not remembered, so a copy runs once the deadline is within 30 s. A device postdates by that much only if the server's monotonic clock has stood still for 15 s, as in a suspended virtual machine. | A request 30.3 s ahead was refused, and ran 0.5 s later. | As 4 |
| 6 | **A recorded signed key never expires.** Whoever once reads a call key can answer as that server until its certificate ends or is revoked. The same memory holds the certificate's key, so this adds little. | Read | State that a server whose memory was read must be revoked. |

## What held

- A copy of an accepted request reaches no handler: the entry lasts to the deadline, and HPKE binds the bytes of the identifier.
- The device's signature covers the call key and the reply key, so no server can forward a request.
- No reply is larger than its request, also from memory, and no reply is a valid request.
- Certificate keys only sign, and the call key is generated in memory.
- An edge checks the grant's name, key and certificate end, and the transport checks revocation before the handler. An accountant checks the key, revocation and the certificate's end before it commits.
- A device checks the server's role and not its name, as it did over TLS.
