import math
import types
from unittest import mock

import pytest

from dpsplit.device import link_messages
from dpsplit.device.link import driver
from tests.support.open_bugs import OpenBugError, expect_open_bug


@pytest.mark.xfail(reason="bug 1180: the duration of a model's check sets the slot of its change", raises=OpenBugError)
async def test_time_of_a_model_change_does_not_depend_on_the_pixel_work(monkeypatch):
    """The check shares the CPU with the detector, and each release's header names its model."""

    async def measure_change_time_s(check_duration_s):
        async def advance_clock(delay_s):
            delays_s.append(delay_s)
            if math.fsum(delays_s) >= check_duration_s:
                device._model_check = link_messages.ModelChecked(b"digest", None)

        delays_s = []
        device = mock.Mock(_switch_model=mock.AsyncMock())
        monkeypatch.setattr(driver, "asyncio", types.SimpleNamespace(sleep=advance_clock))
        await driver.Driver._load_model(device, mock.Mock(digest=b"digest"))
        device._switch_model.assert_awaited_once()
        return math.fsum(delays_s)

    expected_time_s = await measure_change_time_s(0.1)
    assert await measure_change_time_s(0.4) == expected_time_s
    delayed_time_s = await measure_change_time_s(0.6)
    with expect_open_bug():
        assert delayed_time_s == expected_time_s
