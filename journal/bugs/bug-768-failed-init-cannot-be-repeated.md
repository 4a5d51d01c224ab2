# Bug 768: an `init` that had failed could not be repeated

- Found by: the round's opening testers, once; a developer reproduced it.
- Symptom: after a disk error, each further `init` said that `authority` exists.
- Cause: the command left its incomplete directories, and refuses to replace any.
- First fix: it removes the directories that it has created. After SIGKILL they stayed, because a deployment that has only lost its configuration looks the same. With `--key-directory`, the approval key blocked the repeat too.
- Second fix: `init` writes `dpsplit.toml.incomplete` first, under a lock, and renames it last. Each new directory links to that file until then. A repeat deletes only such directories, and reuses the approval key that the file names.
- Rejected on paper: a marker file that is deleted last. A kill just before that would leave it in a complete deployment. A marker alone would also let a repeat delete a store that another deployment has since created in the same `data_directory`.
- Cost: eight more directory synchronisations. The leftovers of a killed `init` of release 0.3 have no link, and are refused as before.
- Tests: the last three in tests/pki/test_approval_key_location.py. One kills the command at each change of the file system, and its repeat too.
