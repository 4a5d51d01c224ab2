import os

from dpsplit.device.link.account_link import GRANT_FILE_NAME, delete_oldest_frame_limits
from dpsplit.protocol.budget_messages import MAX_SOURCE_COUNT


def test_only_the_oldest_frame_limits_are_deleted(tmp_path):
    names = [GRANT_FILE_NAME, *(f"frame-limit-1-{index:x}.txt" for index in range(MAX_SOURCE_COUNT + 2))]
    for index, name in enumerate(names):
        (tmp_path / name).touch()
        os.utime(tmp_path / name, (index, index))
    delete_oldest_frame_limits(tmp_path)
    assert set(names) - {path.name for path in tmp_path.iterdir()} == set(names[1:4])
