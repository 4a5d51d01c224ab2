# Bug 133: etcd versions that have never run were accepted

**Found by** a reading of the journal, history and manual. Harm was only suspected.

**Cause.** `read_etcd_version` had no upper limit. etcd's source shows real harm: from 3.8 (pull request 22263), `SaveSnap` writes no `.snap` file, and `_create_snapshots` waits for three of them without end. An upgraded cluster would have served until its first full restart.

**Fix.** Versions after 3.7 are refused before anything changes.

**What stays accepted.** The manual promises upgrades to 3.6 and 3.7. Neither Debian (sid has 3.5.30) nor conda-forge (3.4.16) has them, so they were only read: 3.6.18 and 3.7.5 still write snapshot files, and define the eleven options that were looked up. The manual says that they have not been run. The defects of 3.4 before 3.4.42 keep the workarounds of `dependency-assumptions.md`, because Debian 12 ships 3.4.23.

**Test.** `tests/store/test_etcd_versions.py` was an expected failure.
