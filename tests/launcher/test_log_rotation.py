from dpsplit.launcher import processes


def test_long_log_moves_to_one_earlier_file_while_its_writer_appends(tmp_path, monkeypatch):
    monkeypatch.setattr(processes, "_MAX_LOG_BYTES", 4)
    with (tmp_path / "edge.log").open("ab", buffering=0) as file:
        for line in b"first", b"second", b"end":
            file.write(line)
            processes.rotate_logs(tmp_path)
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {
        "edge.log": b"end",
        "edge.log.1": b"second",
    }
