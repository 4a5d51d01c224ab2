import subprocess
import sys

import pytest
import tomli_w

from dpsplit.cluster.local_configuration import build_local_table
from dpsplit.protocol.configuration import load_configuration
from dpsplit.protocol.errors import InvalidInputError

CRASHING_WRITER = """
import os, pathlib, sys
from dpsplit.protocol.files import write_file_atomically

write_file_atomically(pathlib.Path(sys.argv[1]), b"new" * 100_000, lambda: os.kill(os.getpid(), 9))
"""


def test_crash_during_a_write_leaves_the_previous_content_and_one_temporary_file(tmp_path):
    path = tmp_path / "model"
    path.write_bytes(b"previous")
    for _ in range(2):
        assert subprocess.run([sys.executable, "-c", CRASHING_WRITER, path]).returncode == -9
    assert path.read_bytes() == b"previous"
    assert len(list(tmp_path.iterdir())) == 2


def test_configuration_with_bom_and_crlf_reads_like_a_clean_one(tmp_path):
    text = tomli_w.dumps(build_local_table())
    (tmp_path / "clean.toml").write_text(text)
    (tmp_path / "saved.toml").write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert load_configuration(tmp_path / "saved.toml") == load_configuration(tmp_path / "clean.toml")


@pytest.mark.parametrize(
    ("table", "expected_message"),
    [
        ({"privacy": {"profile": "loose"}}, "privacy.profile = 'loose'"),
        ({"privacy": {"epsilon": 100}}, "privacy.epsilon = 100: unknown key"),
        ({"fleet": {"fps": float("nan")}}, "fleet.fps = nan"),
        ({"format_version": 2}, "format_version = 2"),
        ({"edges": [{"name": "a", "port": 1}] * 2}, "edge names must be distinct"),
    ],
)
def test_invalid_configuration_names_the_file_key_and_value(tmp_path, table, expected_message):
    (tmp_path / "dpsplit.toml").write_text(tomli_w.dumps(build_local_table() | table))
    with pytest.raises(InvalidInputError, match=f"dpsplit.toml: .*{expected_message}"):
        load_configuration(tmp_path)
