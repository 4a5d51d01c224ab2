import errno
import logging
from unittest import mock

import numba
import pytest
from numba.core.caching import IndexDataCacheFile, _CacheLocator

from dpsplit.common import compilation
from dpsplit.common.compilation import build_cached_compiler


@pytest.fixture(autouse=True)
def cache_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path))


def compile_increment():
    def increment_value(value):
        return value + 1

    return build_cached_compiler([])(increment_value)


@pytest.mark.parametrize("pattern", ["*.nbc", "*.nbi"])
@pytest.mark.parametrize("size_bytes", [0, 40])
def test_truncated_cache_file_is_rebuilt(tmp_path, pattern, size_bytes):
    compile_increment()(1)
    [path] = tmp_path.rglob(pattern)
    path.write_bytes(path.read_bytes()[:size_bytes])
    assert compile_increment()(1) == 2
    assert (cached := compile_increment())(1) == 2
    assert cached.stats.cache_hits.total() == 1


def test_only_a_start_without_cached_code_logs_its_compilation(caplog):
    caplog.set_level(logging.INFO, compilation.__name__)
    for expected_count in 1, 0:
        compilation._log_compilation.cache_clear()
        caplog.clear()
        increment_value = compile_increment()
        assert (increment_value(1), increment_value(1.5)) == (2, 2.5)
        assert caplog.text.count("compiling for this processor") == expected_count


def test_function_runs_if_its_cache_is_on_a_full_disk():
    with mock.patch.object(IndexDataCacheFile, "save", side_effect=OSError(errno.ENOSPC, "full")) as save:
        assert compile_increment()(1) == 2
    assert save.called


def test_function_runs_without_a_writable_directory(tmp_path):
    with mock.patch.object(_CacheLocator, "ensure_cache_path", side_effect=OSError(errno.EROFS, "read-only")):
        assert compile_increment()(1) == 2
    assert not list(tmp_path.rglob("*.nbc"))


def test_pattern_without_files_is_refused():
    with pytest.raises(ValueError, match="matches no file"):
        build_cached_compiler(["common/absent.py"])
