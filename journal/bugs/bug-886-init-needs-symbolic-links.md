# Bug 886: `init` failed on a file system without symbolic links

- Found by: a tester, by reading. It was a regression from the fix of bug 768.
- Symptom: with `symlink` and `link` patched to fail as on FAT, `init` ended with "Operation not permitted", and that of release 0.3 succeeded. No real FAT volume was tried. `--key-directory` was not affected.
- Cause: each new directory got a symbolic link to the staged configuration.
- Fix: that link is a regular file with the relative path.
- Cost: three more file synchronisations.
- Test: `test_init_works_on_a_file_system_without_links` in tests/pki/test_approval_key_location.py.
