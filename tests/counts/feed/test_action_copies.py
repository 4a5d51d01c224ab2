"""A service writes back the log entries that a restore has lost, also after a step back of its clock."""

from types import SimpleNamespace

import pytest

from dpsplit.counts.feed.action_copies import ActionCopies
from dpsplit.counts.feed.camera_setups import LAYOUT_ACTION, build_action_put
from dpsplit.store.interface import Entry
from tests.counts.feed.test_state import open_service


class ActionStore:
    def __init__(self):
        self.entries = {}

    def add_action(self, time_s):
        ((key, content),) = build_action_put("operator", LAYOUT_ACTION, "reason", {"camera": {}}, time_s).items()
        self.entries[key] = Entry(content, len(self.entries) + 1)
        return key

    async def get_entry(self, key):
        return self.entries.get(key)

    async def scan_prefix(self, _):
        return dict(self.entries)

    async def read_page(self, _, after_key):
        return {key: self.entries[key] for key in sorted(self.entries) if key > after_key}, True


@pytest.mark.parametrize("step_s", [0, -3600])
@pytest.mark.parametrize("is_saved_between", [False, True])
async def test_an_entry_that_follows_a_step_back_is_written_back(monkeypatch, step_s, is_saved_between):
    async def run_function(function):
        return function()

    async def run_transaction(function):
        with service.state.run_transaction():
            return function(time_s)

    async def restore_entries(_, saved_entries, entries, *arguments):
        restored_keys.extend(saved_entries.keys() - entries.keys())

    store, restored_keys, time_s = ActionStore(), [], 1e9
    monkeypatch.setattr("dpsplit.counts.feed.action_copies.restore_entries", restore_entries)
    with open_service() as service:
        service.state.get_time_s = lambda: time_s
        thread = SimpleNamespace(state=service.state, run_function=run_function, run_transaction=run_transaction)
        copies = ActionCopies(store, thread, "feed")
        store.add_action(time_s)
        if is_saved_between:
            await copies._save_new_actions()
        time_s += step_s + 1
        key = store.add_action(time_s)
        await copies._save_new_actions()
        del store.entries[key]
        await copies._restore_lost_actions()
    assert restored_keys == [key]
