import os
import threading
import time

import psutil
import pytest

from dpsplit.common.child_process import compute_in_child
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.device.source.video import parse_source

LOCK = threading.Lock()


def describe_process():
    return os.nice(0), LOCK.locked(), psutil.Process().open_files(), bytes(10**6)


async def test_child_has_lower_priority_and_no_lock_or_file_of_its_parent(tmp_path):
    with LOCK, (tmp_path / "lock").open("w") as file:
        niceness, is_locked, open_files, content = await compute_in_child(describe_process, timeout_s=120)
    assert (niceness, is_locked, content) == (min(os.nice(0) + 5, 19), False, bytes(10**6))
    assert file.name not in [entry.path for entry in open_files]


async def test_error_names_its_cause_without_foreign_messages():
    with pytest.raises(InvalidInputError, match=r"absent\.mp4: no such"):
        await compute_in_child(parse_source, "absent.mp4", timeout_s=120)
    with pytest.raises(DpsplitError, match=r"^ValueError at \S+$"):
        await compute_in_child(int, "pixel values", timeout_s=120)


async def test_crashed_and_late_children_are_errors_and_leave_no_process():
    earlier_children = set(psutil.Process().children())
    with pytest.raises(DpsplitError, match="without a result"):
        await compute_in_child(os._exit, 1, timeout_s=120)
    with pytest.raises(TimeoutError):
        await compute_in_child(time.sleep, 600, timeout_s=0.05)
    assert set(psutil.Process().children()) <= earlier_children
