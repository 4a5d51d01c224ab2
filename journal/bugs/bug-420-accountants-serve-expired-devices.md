# Bug 420: accountants served a device whose certificate had expired

- Found by: a reading of the journal.
- Cause: a datagram call proves only that the caller holds its key. The account's expiry was the device's own statement, and nothing compared it with the clock.
- Fix: the account holds a time until which its key is certified, from the enrolment. After that time an accountant refuses the device, which then shows its certificate in one more call and repeats the first. The largest request has no room for a certificate.
- A device of release 0.3 cannot show one. For accounts that such a release enrolled, the stated expiry counts until the device has run this release once.
- Cost: one optional field in the account, and two more calls per device every two years. A camera that is enrolled from now on needs this release before its first certificate ends.
- Second fault: these calls had no forward secrecy, so a stolen key of either side opened recorded ones.
- Second fix: in format 2, the call's key also derives from an X25519 key of the request, and one of the accountant, which stays in its memory for an hour. The accountant signs that key, and sends it with its certificate. It still serves format 1. If a certificate comes alone, the device asks for the key in an authenticated call, so the network cannot force format 1. With an accountant of release 0.3 it uses that format, and asks again every hour.
- Tried first: always that further call, and no signature. In `benchmarks/control_plane.py restart`, `last_second_below_95_percent` was then 17 in two runs, against 10 and 12 before. With the signed key, one later pair of runs on a busier machine gave 19 for both old and new.
- Its cost: 32 bytes of each request, 30 to 50 µs per call on an accountant, and 90 µs on a device, measured on x86. Each device repeats one request per hour and accountant.
- With real processes, cameras of this release and of 0.3 kept renewing while the accountant went from 0.3 to this release and back.
- Tests: tests/accountant/test_expired_devices.py, and the last four in tests/transport/test_datagram_calls.py.
