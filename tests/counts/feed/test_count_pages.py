"""F2: a service checks that it is current only for a first page, so it supplies later pages only after that one."""

import asyncio

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.queries.counts import fetch_counts
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import CountsRequest, CountsResponse
from dpsplit.protocol.identity import Role
from dpsplit.transport.network import Network
from tests.support.control_room import ControlRoom


class PagingNetwork(Network):
    """Answers a query in two pages. The service `feed` awaits `before_call` for each request after its first."""

    def __init__(self, before_call):
        self.before_call, self.answered_pages = before_call, []

    async def exchange(self, endpoint, method_name, request, send):
        first_device_id = decode_message(request, CountsRequest).first_device_id
        if self.answered_pages and endpoint.name == "feed":
            await self.before_call()
        self.answered_pages.append((endpoint.name, first_device_id))
        return encode_message(CountsResponse([], None if first_device_id else "last"))


async def list_answered_pages(directory, before_call):
    room, network = ControlRoom(directory, service_names=("feed", "second")), PagingNetwork(before_call)
    runtime = room.build_runtime(Role.MONITOR, network=network)
    pages = [page async for page in fetch_counts(runtime, CountsRequest([0, 1]))]
    await runtime.client.close()
    assert [page.next_device_id for page in pages] == ["last", None]
    return network.answered_pages


async def test_a_slow_later_page_is_not_requested_from_another_service(tmp_path):
    assert await list_answered_pages(tmp_path, lambda: asyncio.sleep(1.2)) == [("feed", ""), ("feed", "last")]


async def test_another_service_answers_the_first_page_before_it_continues_a_failed_query(tmp_path):
    async def fail_call():
        raise UnavailableError("the service has stopped")

    assert await list_answered_pages(tmp_path, fail_call) == [("feed", ""), ("second", ""), ("second", "last")]
