# Bug 423: `status` did not warn of an idle operator's certificate

- Found by: the round's opening testers.
- Cause: the only source was the servers' list of the last day's callers.
- Fix: the authority records each certificate's expiry beside its key, and `status` also reads those records and the machine's own credentials. A renewal needs no store, so the store's log could not be the source.
- Limits: on a machine without `authority/`, and for another machine's certificate that release 0.3 signed, only the servers' list counts.
- Cost: the files under `authority/certified-1/` were empty, and now hold a time.
- Test: `test_status_warns_of_an_idle_operators_certificate` in tests/pki/test_certificate_expiry.py.
