"""A mistyped host is refused where it enters, and ends no process that receives it."""

import pydantic
import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.configuration.endpoints import EdgeEndpoint
from dpsplit.protocol.edge_messages import EdgeListing
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.messages import Empty
from dpsplit.transport.edge_list import EdgeList, merge_edges

INVALID_HOSTS = ["127.0.0.1:80", "127.0.0.1 ", "https://localhost", "[::1]", "", "süd.invalid", "a..b", "a%b"]


@pytest.mark.parametrize("host", INVALID_HOSTS)
def test_configuration_refuses_an_invalid_host(host):
    with pytest.raises(pydantic.ValidationError, match="must be an IP address"):
        EdgeEndpoint(name="south", host=host, port=1)


@pytest.mark.parametrize("host", ["127.0.0.1", "::1", "fe80::1%eth0", "edge_1", "xn--sd-xka.invalid."])
def test_configuration_accepts_a_valid_host(host):
    assert EdgeEndpoint(name="south", host=host, port=1).host == host


async def test_listing_with_an_invalid_host_is_neither_relayed_nor_used():
    listing = EdgeListing("south", "127.0.0.1:80", 80, 0, 0)
    assert merge_edges([], [listing]) == []
    with pytest.raises(InvalidInputError, match="invalid host"):
        await EdgeList().announce_edge(Identity(Role.EDGE, "south", b""), listing)


async def test_call_to_an_invalid_host_is_an_outage(deployment):
    client = deployment.build_runtime(Role.MONITOR).client
    for host in INVALID_HOSTS:
        with pytest.raises(UnavailableError, match="is not valid"):
            await client.call_method(EdgeEndpoint.model_construct(name="south", host=host, port=1), GET_HEALTH, Empty())
