import pytest

from dpsplit.accountant.server import run_accountant
from dpsplit.protocol.identity import Role
from tests.support.accountant import SMALL_PLAN, DeviceRun, enroll_devices, open_operator
from tests.support.deployment import run_role
from tests.support.store import serve_store


@pytest.fixture
def deployment_options():
    return {"accountant_count": 2}


@pytest.fixture
async def operator(deployment):
    """The client of a running store in which the devices `bus` and `tram` are enrolled."""
    async with serve_store(deployment), open_operator(deployment) as client:
        await enroll_devices(deployment, ["bus", "tram"], SMALL_PLAN)
        yield client


@pytest.fixture
async def device_run(deployment, operator):
    """An open run of `bus`, with both accountants serving."""
    first_runtime, second_runtime = (deployment.build_runtime(Role.ACCOUNTANT, f"accountant-{i}") for i in range(2))
    async with run_role(run_accountant, first_runtime), run_role(run_accountant, second_runtime):
        device_run = DeviceRun(deployment.build_runtime(Role.DEVICE, "bus"))
        await device_run.open_incarnation()
        yield device_run
