from dpsplit.protocol.identity import Role
from dpsplit.rounds.aggregation_helper import server
from dpsplit.rounds.aggregation_helper.server import ANSWER_KEY
from dpsplit.store.blobs import get_blob, put_blob
from dpsplit.store.interface import ABSENT_REVISION, Transaction
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.helper_keys import initialize_helper
from tests.support.round_cluster import run_round_cluster


def open_helper_store(configuration):
    return server.open_helper_store(Runtime(configuration, Role.AGGREGATION_HELPER, "helper-0"))


async def test_helper_keeps_its_first_answer_across_a_restart_without_the_fleet_store(deployment, tmp_path):
    initialize_helper(tmp_path, "helper-0")
    answer = bytes(range(256)) * 10_000
    async with open_helper_store(deployment.configuration) as store:
        digest = await put_blob(store, "answers/blobs/", answer)
        assert await store.commit_transaction(Transaction({"answers/1": ABSENT_REVISION}, {"answers/1": digest}))
    async with open_helper_store(deployment.configuration) as store:
        assert await store.commit_transaction(Transaction({"answers/1": ABSENT_REVISION}, {"answers/1": b""})) is None
        assert await get_blob(store, "answers/blobs/", (await store.get_entry("answers/1")).value) == answer
        assert sum(len(entry.value) for entry in (await store.scan_prefix("answers/")).values()) > len(answer)


async def test_round_commits_with_a_helper_on_its_own_store(tmp_path, monkeypatch):
    async with run_round_cluster(tmp_path, monkeypatch) as cluster:
        await cluster.fill_round(1, await cluster.connect_devices(200))
        assert (await cluster.close_round(1)).state == "committed"
        assert await cluster.store.scan_prefix("answers/") == {}
    async with open_helper_store(cluster.deployment.configuration) as store:
        assert await store.get_entry(ANSWER_KEY)
