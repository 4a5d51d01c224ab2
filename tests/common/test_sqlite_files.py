import contextlib
import os
import sqlite3
from pathlib import Path

import pytest

from dpsplit.common.sqlite_files import prepare_writes


def test_file_system_without_shared_memory_is_refused(tmp_path):
    with (
        contextlib.closing(sqlite3.connect(f"{(tmp_path / 'file').as_uri()}?vfs=unix-dotfile", uri=True)) as connection,
        pytest.raises(sqlite3.OperationalError, match="journal_mode must be wal, got delete"),
    ):
        prepare_writes(connection)


def test_log_is_synchronized_if_a_reader_blocks_the_checkpoint(tmp_path, monkeypatch):
    names = []
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: names.append(Path(f"/proc/self/fd/{descriptor}").readlink().name)
    )
    writer, reader = (sqlite3.connect(tmp_path / "file", timeout=0, isolation_level=None) for _ in range(2))
    with contextlib.closing(writer), contextlib.closing(reader):
        writer.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; CREATE TABLE entries (value)")
        reader.executescript("BEGIN; SELECT * FROM entries")
        writer.execute("INSERT INTO entries VALUES (1)")
        prepare_writes(writer)
    assert "file-wal" in names
