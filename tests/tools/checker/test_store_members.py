"""The checker compares the store's members by itself."""

from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from dpsplit.common.errors import NoSpareCapacityError
from dpsplit.store.interface import Entry
from dpsplit.tools.simulation.checker import check_history
from dpsplit.tools.simulation.final_read import find_diverged_keys, load_final_state, write_final_state
from tests.support.scripted_history import start_device


async def test_members_that_disagree_on_an_unchanged_key_violate_s1(script):
    old, new = Entry(b"1", 5), Entry(b"1", 6)
    replies = iter([[old, old, old], [old, new, new], [old, new, old], [old, new, old]])

    async def call_method(*_):
        return next(replies)

    configuration = SimpleNamespace(store=SimpleNamespace(members="abc"))
    runtime = SimpleNamespace(configuration=configuration, client=SimpleNamespace(call_method=call_method))
    diverged_keys = await find_diverged_keys(runtime, ["equal", "changed", "diverged"])
    with script.record_history():
        start_device(script).process_frames(range(4))
    write_final_state(script.directory, replace(load_final_state(script.directory), diverged_keys=diverged_keys))
    assert check_history(script.directory).violations == [
        {"condition": "S1", "detail": "the store's members disagree on diverged"}
    ]


async def test_comparison_waits_for_a_member_that_refuses_a_bulk_call():
    call_method = mock.AsyncMock(side_effect=[[None], NoSpareCapacityError("busy"), [Entry(b"1", 5)], [None]])
    configuration = SimpleNamespace(store=SimpleNamespace(members="ab"))
    runtime = SimpleNamespace(configuration=configuration, client=SimpleNamespace(call_method=call_method))
    assert await find_diverged_keys(runtime, ["diverged"]) == ["diverged"]
