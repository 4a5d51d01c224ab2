# Bug 420: accountants served a device whose certificate had expired

- Found by: a reading of the journal.
- Cause: a datagram call proves only that the caller holds its key. The account's expiry was the device's own statement, and nothing compared it with the clock.
- Fix: the account holds a time until which its key is certified, from the enrolment. After that time an accountant refuses the device, which then shows its certificate in one more call and repeats the first. The largest request has no room for a certificate.
- A device of release 0.3 cannot show one. For accounts that such a release enrolled, the stated expiry counts until the device has run this release once.
- Cost: one optional field in the account, and two more calls per device every two years. A camera that is enrolled from now on needs this release before its first certificate ends.
- Still open: these calls have no forward secrecy, so a stolen key of either side opens recorded ones. They hold totals and settings, and nothing of a frame. Left to try: a short-lived key of each accountant, which changes the datagrams' format.
- Tests: tests/accountant/test_expired_devices.py, with an expected failure for the open part.
