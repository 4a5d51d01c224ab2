import os
from unittest import mock

import pytest

from dpsplit.device.link.account_link import GRANT_FILE_NAME, delete_oldest_frame_limits
from dpsplit.protocol.budget_messages import CLOSE_INCARNATION, MAX_SOURCE_COUNT
from dpsplit.protocol.identity import Role
from dpsplit.transport.datagram_client import CallDeferredError
from tests.support.accountant import LinkedRun


def test_only_the_oldest_frame_limits_are_deleted(tmp_path):
    names = [GRANT_FILE_NAME, *(f"frame-limit-1-{index:x}.txt" for index in range(MAX_SOURCE_COUNT + 2))]
    for index, name in enumerate(names):
        (tmp_path / name).touch()
        os.utime(tmp_path / name, (index, index))
    delete_oldest_frame_limits(tmp_path)
    assert set(names) - {path.name for path in tmp_path.iterdir()} == set(names[1:4])


@pytest.mark.parametrize(("slack_s", "expected_delay_s"), [(0, 12), (900, 12), (9, 3), (0.5, 1)])
async def test_deferred_call_is_repeated_when_it_is_due_or_before_the_grant_ends(deployment, slack_s, expected_delay_s):
    runtime = deployment.build_runtime(Role.DEVICE, "bus")
    link = LinkedRun(runtime).link
    runtime.client.call_method = mock.AsyncMock(side_effect=[CallDeferredError("overloaded", 12), "response"])
    with (
        mock.patch.object(type(link._budget), "compute_slack_s", return_value=slack_s),
        mock.patch("random.random", return_value=0.9),  # stays with the accountant
        mock.patch("asyncio.sleep") as sleep,
    ):
        response, _ = await link._call_accountants(CLOSE_INCARNATION, lambda: None)
    assert (response, sleep.call_args_list) == ("response", [mock.call(pytest.approx(expected_delay_s))])
