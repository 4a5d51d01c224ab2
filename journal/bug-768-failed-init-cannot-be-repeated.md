# Bug 768: an `init` that had failed could not be repeated

- Found by: the round's opening testers, once; a developer reproduced it.
- Symptom: after a disk error, each further `init` said that `authority` exists.
- Cause: the command left its incomplete directories, and refuses to replace any.
- Fix: it removes the directories that it has created, unless it has written the configuration. After SIGKILL or a power loss they must still be deleted by hand, because a deployment that has only lost its configuration looks the same.
- Cost: none.
- Test: `test_init_can_be_repeated_after_a_disk_error` in tests/pki/test_approval_key_location.py.
- Open: the repeat of a killed `init` is refused. The expected failure in `tests/pki/test_approval_key_location.py` shows it. Left to try: a locked marker file that `init` writes first and deletes last, which would tell the two cases apart.
