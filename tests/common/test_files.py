import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from dpsplit.common import files
from dpsplit.common.errors import ConflictError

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


def test_concurrent_writers_each_replace_the_whole_file(tmp_path):
    path, contents = tmp_path / "file", [bytes([index]) * 1000 * index for index in range(1, 5)]

    def write_and_read(content):
        files.write_file_atomically(path, content)
        return path.read_bytes()

    with ThreadPoolExecutor(4) as executor:
        assert set(executor.map(write_and_read, contents * 10)) <= set(contents)
    assert list(tmp_path.iterdir()) == [path]


def test_exclusive_writer_refuses_another_writer_and_an_existing_file(tmp_path):
    def write_second_file():
        with files.open_file_atomically(path, is_exclusive=True) as second_file:
            second_file.write(b"second")

    with files.open_file_atomically(path := tmp_path / "backup", is_exclusive=True) as file:
        file.write(b"first")
        file.flush()
        with pytest.raises(ConflictError, match="another process is writing"):
            write_second_file()
    with pytest.raises(ConflictError, match="exists"):
        write_second_file()
    assert [item.read_bytes() for item in tmp_path.iterdir()] == [b"first"]


def test_symbolic_link_stays_and_its_target_is_replaced(tmp_path):
    (link_path := tmp_path / "link").symlink_to("target")
    for content in b"created", b"replaced":
        files.write_file_atomically(link_path, content)
        assert link_path.is_symlink() and (tmp_path / "target").read_bytes() == content


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create another user's link")
def test_root_follows_no_link_of_another_user_into_its_own_directory(tmp_path):
    (link_path := tmp_path / "link").symlink_to("target")
    os.lchown(link_path, 1234, 1234)
    with pytest.raises(PermissionError, match="symbolic link"):
        files.write_file_atomically(link_path, b"content")
    assert list(tmp_path.iterdir()) == [link_path]


def test_fifo_and_inherited_descriptor_are_written_directly(tmp_path):
    os.mkfifo(fifo_path := tmp_path / "fifo")
    with os.fdopen(os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        files.write_file_atomically(fifo_path, b"rows")
        assert reader.read() == b"rows"
    (log_path := tmp_path / "log").write_bytes(b"earlier ")
    with log_path.open("ab") as log_file:
        (link_path := tmp_path / "stdout").symlink_to(f"/proc/self/fd/{log_file.fileno()}")
        files.write_file_atomically(link_path, b"rows")
    assert log_path.read_bytes() == b"earlier rows"


def test_missing_directory_is_reported_with_the_requested_path(tmp_path):
    with pytest.raises(FileNotFoundError, match=r"missing/counts\.csv"):
        files.write_file_atomically(tmp_path / "missing/counts.csv", b"")
