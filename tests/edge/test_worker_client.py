import pytest

from dpsplit.common.errors import UnavailableError
from dpsplit.edge import worker_client, worker_messages


async def test_only_a_worker_that_raises_an_exception_is_reported_as_crashed():
    events = []
    async with worker_client.spawn_worker(events.append):
        pass
    assert not events
    async with worker_client.spawn_worker(events.append) as client:
        with pytest.raises(UnavailableError, match="has ended"):  # the first command must be Start
            await client.run_command(worker_messages.CollectReport(), max_stall_s=120)
    assert events == [worker_client.WorkerCrashed()]
