# Bug 950: a damaged record ended a camera's offloading for good

**Found by** a tester. One bit of an account flipped, and the operator restored as the error asks. 90 s later, 51 of 51 results were local with the reason `offloading_stopped`, and `status` exited 0.

**Cause.** The accountant passed the checksum's error on as `INTERNAL`. A device repeats only an unavailable or denied request, and takes any other error as final.

**Fix.** The accountant reports every internal error of a device's request as unavailable, with the same message. That covers shared keys such as `models/latest`, and devices of release 0.3. The tester's script then shows 50 of 50 results offloaded.

**Test.** `test_device_repeats_its_request_until_a_damaged_record_is_restored` in `tests/store/test_record_checksums.py` fails without the fix.
