"""A store's client, with a mock for its calls."""

from unittest import mock

import pytest

from dpsplit.common.errors import NoSpareCapacityError, UnavailableError
from dpsplit.protocol.identity import Role
from dpsplit.store.client import connect_store
from dpsplit.transport import rpc_client


async def read_after_errors(deployment, errors):
    """The first failure comes after the time limit of the retries."""
    runtime = deployment.build_runtime(Role.OPERATOR)
    runtime.client.call_method = mock.AsyncMock(side_effect=[*errors, [None]])
    with mock.patch.object(rpc_client, "RETRY_TIMEOUT_S", -1):
        async with connect_store(runtime) as store:
            return await rpc_client.retry_unavailable(lambda: store.get_entry("accounts/a"))


async def test_timeout_is_retried_only_while_the_store_refuses_bulk_calls(deployment):
    assert await read_after_errors(deployment, [NoSpareCapacityError("busy"), UnavailableError("no answer")]) is None
    with pytest.raises(UnavailableError, match="no answer"):
        await read_after_errors(deployment, [UnavailableError("no answer")])
