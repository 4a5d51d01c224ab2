"""A backup reports its counts as complete only if it has read all of them."""

import pytest

from dpsplit.administration.recovery.backup_file import read_header, restore_counts
from dpsplit.common.errors import InvalidInputError
from dpsplit.configuration.endpoints import FeedServiceEndpoint
from dpsplit.counts.feed import database
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.protocol.identity import Role
from dpsplit.store.interface import Transaction
from tests.support.backups import create_backup
from tests.support.store import open_store, serve_account_roles


@pytest.mark.parametrize(
    ("service_count", "has_file", "has_layout", "is_complete"),
    [(1, True, True, True), (2, False, False, True), (2, True, True, False), (1, False, True, False)],
)
async def test_stopped_services_give_complete_counts_only_from_the_only_copy(
    deployment, tmp_path, service_count, has_file, has_layout, is_complete
):
    ports = generate_free_ports()
    endpoints = tuple(FeedServiceEndpoint(name=f"feed-{index}", port=next(ports)) for index in range(service_count))
    deployment.configuration = deployment.configuration.model_copy(update={"feed_services": endpoints})
    if has_file:
        with database.open_writer(
            deployment.configuration.get_data_directory(Role.FEED, "feed-0") / database.FILE_NAME
        ):
            pass
    async with serve_account_roles(deployment), open_store(deployment) as store:
        await store.commit_transaction(Transaction({}, {"feed/cameras/a": b""} if has_layout else {}))
        path = await create_backup(deployment, tmp_path / "backup")
    assert (read_header(path).counts_problem is None) == is_complete


async def test_merge_refuses_a_backup_without_counts(deployment, backup_path):
    with pytest.raises(InvalidInputError, match="holds no counts"):
        await restore_counts(deployment.build_runtime(Role.OPERATOR), backup_path)
