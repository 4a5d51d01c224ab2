import subprocess
import sys

import pytest

from dpsplit.common import files

CRASHING_WRITER = """
import os, pathlib, sys
from dpsplit.common.files import write_file_atomically

write_file_atomically(pathlib.Path(sys.argv[1]), b"new" * 100_000, lambda: os.kill(os.getpid(), 9))
"""


def test_crash_during_a_write_leaves_the_previous_content_and_one_temporary_file(tmp_path):
    path = tmp_path / "model"
    path.write_bytes(b"previous")
    for _ in range(2):
        assert subprocess.run([sys.executable, "-c", CRASHING_WRITER, path]).returncode == -9
    assert path.read_bytes() == b"previous"
    assert len(list(tmp_path.iterdir())) == 2


def test_equal_files_of_a_large_batch_can_be_replaced_one_by_one(tmp_path, monkeypatch):
    monkeypatch.setattr(files, "MIN_SYNCFS_FILE_COUNT", 2)
    first, second, third = paths = [tmp_path / name / "trust" for name in "abc"]
    files.write_files_atomically(dict.fromkeys(paths, b"shared"))
    assert first.stat().st_nlink == 3
    second.with_name(".trust.partial").hardlink_to(first)  # as a crash during the renames leaves it
    files.write_file_atomically(second, b"own")
    assert [path.read_bytes() for path in (first, second, third)] == [b"shared", b"own", b"shared"]


def test_large_batch_is_synchronized_before_and_after_its_renames(tmp_path, monkeypatch):
    snapshots, synchronize_file_system = [], files._synchronize_file_system

    def record_snapshot(descriptor):
        snapshots.append({path.name: path.read_bytes() for path in tmp_path.glob("*/*")})

    monkeypatch.setattr(files, "MIN_SYNCFS_FILE_COUNT", 2)
    monkeypatch.setattr(files, "_synchronize_file_system", record_snapshot)
    files.write_files_atomically({tmp_path / "first/a": b"1", tmp_path / "second/b": b"2"})
    assert snapshots == [{".a.partial": b"1", ".b.partial": b"2"}, {"a": b"1", "b": b"2"}]
    with pytest.raises(OSError, match="syncfs: Bad file descriptor"):
        synchronize_file_system(-1)
