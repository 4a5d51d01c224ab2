import pytest
from hypothesis import settings

from tests.support.deployment import Deployment

settings.register_profile("seeded", derandomize=True, deadline=None, database=None, max_examples=60)
settings.load_profile("seeded")


@pytest.fixture
def deployment_options():
    return {}


@pytest.fixture
async def deployment(tmp_path, deployment_options):
    deployment = Deployment(tmp_path, **deployment_options)
    yield deployment
    await deployment.close()
