import math

import pytest

from dpsplit.common.parallel import read_cpu_quota


@pytest.mark.parametrize(
    ("membership", "files", "expected_quota"),
    [
        ("0::/", {"cpu.max": "max 100000\n"}, math.inf),
        ("0::/", {"cpu.max": "150000 100000\n"}, 1.5),
        ("0::/slice/unit", {"slice/cpu.max": "200000 100000\n", "slice/unit/cpu.max": "max 100000\n"}, 2),
        ("1:cpu:/", {"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"}, math.inf),
        (
            "2:cpuset:/\n1:cpu,cpuacct:/docker/unmounted",
            {"cpu,cpuacct/cpu.cfs_quota_us": "300000\n", "cpu,cpuacct/cpu.cfs_period_us": "100000\n"},
            3,
        ),
    ],
)
def test_quota_is_the_lowest_of_the_group_and_its_ancestors(tmp_path, membership, files, expected_quota):
    contents = {"proc/self/cgroup": membership} | {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in contents.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert read_cpu_quota(tmp_path) == expected_quota
