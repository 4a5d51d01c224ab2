# Bug 425: every local user could read the page's counts

- Found by: a reading of the manual.
- Symptom: the page holds a monitor's credentials, and answered anyone who reached its loopback port.
- Cause: a loopback address was taken for access control.
- Fix: on a loopback address, the page looks up the owner of the client's socket in `/proc/net/tcp`. It serves its own user, root, and those of `--allow-user`. An SSH tunnel's socket belongs to the user who logged in.
- Rejected: a sign-in for every reader, because only an operator can issue one; a secret in the address, which would have ended every bookmark at each restart.
- The other half, a broker without the access rules, ended with bug 403: `dpsplit serve broker` writes them itself.
- Cost: one scan of the socket table for each connection. A proxy that runs as another user needs `--allow-user`.
- Test: tests/monitoring/test_page_access.py. Its expected failure had called as the page's own user, and now calls as another.
