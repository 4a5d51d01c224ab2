# Bug 951: after a lost disk, commands that root ran left servers that could not start

**Found by** a tester, with the shipped units under systemd 252. `reset-store` and `feed restore` exited 0, and both units then failed with "Permission denied".

**Cause.** Both commands gave their files to the directory's owner, but a directory that they had just created was root's. `enroll request` and `enroll install` did the same with a new credential directory.

**Fix.** A directory that root creates for a store, a feed service or a host's credentials belongs to the owner of its parent. Doing that for every new file was rejected, since it would give a backup, the authority, the approval key or an operator's key to whoever owns the directory above.

**Test.** The two tests of new directories in `tests/cli/test_file_ownership.py` fail without the fix. The tester's script passes with it.
