import contextlib
import ctypes
import os

import pytest
from hypothesis import HealthCheck, settings
from hypothesis.internal.conjecture import providers

from tests.support.deployment import Deployment
from tests.support.noise import seed_noise

settings.register_profile(
    "seeded",
    derandomize=True,
    deadline=None,
    database=None,
    max_examples=60,
    suppress_health_check=[HealthCheck.too_slow],
)
settings.load_profile("seeded")
# Hypothesis also draws the literals of the modules imported so far, which depend on the worker's earlier tests.
providers._get_local_constants = lambda: providers._local_constants

# The Hugging Face client passes this timeout to epoll, which overflows above 24 days. Some mirrors set a larger one.
os.environ["HF_HUB_ETAG_TIMEOUT"] = "600"


def pytest_collection_modifyitems(items):
    """Start the tests that need a longer timeout first, so that no worker runs one alone at the end."""
    items.sort(key=lambda item: not item.get_closest_marker("timeout"))


@pytest.fixture(scope="session", autouse=True)
def state_directory(tmp_path_factory):
    """Temporary clusters keep their secret here, and not in the home directory."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture
def deployment_options():
    return {}


@pytest.fixture
async def deployment(tmp_path, deployment_options):
    deployment = Deployment(tmp_path, **deployment_options)
    yield deployment
    await deployment.close()


@pytest.fixture(autouse=True)
def seeded_noise(request):
    """The sampler's own tests keep the kernel's randomness, as does every process that a test starts."""
    with contextlib.nullcontext() if request.path.name == "test_sampler.py" else seed_noise(request.node.name):
        yield


@pytest.fixture(autouse=True)
def restore_floating_point_environment():
    """PyTorch and ONNX Runtime can make the calling thread flush subnormal numbers to zero. -1 is FE_DFL_ENV."""
    ctypes.CDLL("libm.so.6").fesetenv(ctypes.c_void_p(-1))
