# Bug 203: an abandoned `lines import` overwrote a later one

**Found by** two of the round's opening testers. After a paused service continued, 128 of 1,000 cameras returned to their earlier line.

**Cause.** The client hedged the change, and the abandoned copy, which had no precondition, waited in the first service's socket.

**Fix.** A change carries the store's revision of each camera, which the client reads first. An import that changes nothing renews the revision too. Only a client that still waits can repeat a change after a conflict, up to four times. It costs one more call, which needs the new method `get_setup_revisions`.

**Test.** `test_a_late_copy_of_a_change_overwrites_no_later_change` in `tests/feed/test_delayed_requests.py`.
