import pytest

from tests.support.accountant import enroll_devices
from tests.support.backups import create_backup
from tests.support.store import serve_account_roles


@pytest.fixture
async def backup_path(deployment, tmp_path):
    async with serve_account_roles(deployment):
        await enroll_devices(deployment, ["a", "b"])
        return await create_backup(deployment, tmp_path / "backup")
