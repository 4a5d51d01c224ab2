"""The etcd releases that a member accepts."""

import pytest

from dpsplit.common.errors import DpsplitError
from dpsplit.store.etcd.process import read_etcd_version


@pytest.mark.parametrize("version", ["3.4.13", "3.6.0", "3.7.1", "4.0.0"])
def test_unsupported_version_is_refused(monkeypatch, tmp_path, version):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
    (tmp_path / "etcd").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    with pytest.raises(DpsplitError, match=r"needs etcd 3\.4\.14 to 3\.5 "):
        read_etcd_version()
