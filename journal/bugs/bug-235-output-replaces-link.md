# Bug 235: an export replaced a symbolic link or a FIFO

**Found by** the round's opening testers. `counts --csv` reported success, and the link's target kept its old rows.

**Cause.** The atomic write renamed its file over whatever had the name.

**Fix.** `open_file_atomically` replaces a link's target, and writes directly to a FIFO, a device or an inherited descriptor such as `/dev/stdout`. A missing directory is reported with the requested path. Root follows another user's link only into that user's directory, so that a service's account cannot redirect root's writes.

**Tests.** `tests/common/test_files.py` fails at bbe796b. The testers' script passes.
