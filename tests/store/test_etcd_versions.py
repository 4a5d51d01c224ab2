"""The etcd releases that a member accepts."""

import contextlib

import pytest

from dpsplit.common.errors import DpsplitError
from dpsplit.store.etcd.process import read_etcd_version
from tests.support.open_bugs import OpenBugError, expect_open_bug


@pytest.mark.xfail(reason="bug 133: etcd releases that have never run are accepted", raises=OpenBugError)
def test_unknown_minor_version_is_refused(monkeypatch, tmp_path):
    (tmp_path / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.9.0\n")
    (tmp_path / "etcd").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    accepted_version = None
    with contextlib.suppress(DpsplitError):
        accepted_version = read_etcd_version()
    with expect_open_bug():
        assert accepted_version is None
