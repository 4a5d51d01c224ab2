import pytest
from hypothesis import settings

from tests.support.deployment import Deployment

settings.register_profile("seeded", derandomize=True, deadline=None, database=None, max_examples=60)
settings.load_profile("seeded")


@pytest.fixture
async def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    yield deployment
    await deployment.close()
