"""Backs up and restores the store of a `Deployment`."""

import time

from dpsplit.administration.recovery.backup_file import write_backup
from dpsplit.administration.recovery.restore import restore_backup
from dpsplit.administration.recovery.restore_plan import RestoreOptions, plan_restore
from dpsplit.protocol.identity import Role
from dpsplit.store.server import reset_store
from tests.support.store import open_store, serve_store


async def create_backup(deployment, path):
    async with open_store(deployment) as store:
        await write_backup(deployment.build_runtime(Role.OPERATOR), store, path)
    return path


async def run_restore(deployment, path, *, delay_s=0, stopped_at_s=None, is_change_log_lost=False, **runtime_options):
    runtime = deployment.build_runtime(Role.OPERATOR, get_wall_time_s=lambda: time.time() + delay_s, **runtime_options)
    return await restore_backup(
        runtime,
        plan_restore(runtime, path, RestoreOptions(stopped_at_s=stopped_at_s, is_change_log_lost=is_change_log_lost)),
    )


async def replace_store(deployment, path, **options):
    reset_store(deployment.configuration, "store-0")
    async with serve_store(deployment):
        return await run_restore(deployment, path, **options)
