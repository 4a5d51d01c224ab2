# Bug 219: `status` exited 0 while no counts or grants arrived

**Found by** one of the round's opening testers. A firewall dropped the services' calls to the edges, or the accountants' UDP.

**Cause.** A service cannot tell a dead edge from a broken link, so it ignored both. `status` used only TCP.

**Fix.** A service's health lists the edges that it has not read, or not heard, for 10 s. `status` makes that the service's error if the edge answers `status` itself, and `/healthz` does if the edge still reports. `status` also sends each accountant a camera's first datagram, so its host needs that UDP port.

**Test.** `tests/feed/test_links.py`.
