"""The documented steps that replace the aggregation helper, as after the loss of its disk."""

import shutil

import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.identity import Role
from dpsplit.trust.helper_keys import HelperKeys, enroll_helper, initialize_helper
from tests.support.accountant import open_operator
from tests.support.round_cluster import INTERVAL_S
from tests.support.rounds import UploadFactory
from tests.support.store import serve_store


async def test_rounds_resume_with_a_new_helper_and_without_uploads_for_the_old_one(cluster, tmp_path):
    deployment, old_factory = cluster.deployment, cluster.factory
    old_device_id, *device_ids = await cluster.connect_devices(201)
    await cluster.fill_round(1, device_ids)

    await cluster.stop_role(Role.AGGREGATION_HELPER)
    deployment.helper_keys = HelperKeys()
    public_keys = deployment.helper_keys.format_public_keys()
    helper = deployment.configuration.aggregation_helper.model_copy(update={"public_keys": public_keys})
    deployment.configuration = deployment.configuration.model_copy(update={"aggregation_helper": helper})
    with pytest.raises(InvalidInputError, match="public_keys does not match"):
        await cluster.start_role(Role.AGGREGATION_HELPER)
    for parent_name in ("credentials", "data"):
        shutil.rmtree(tmp_path / parent_name / Role.AGGREGATION_HELPER)
    await cluster.start_role(Role.AGGREGATION_HELPER)

    assert (await cluster.close_round(1)).state == "aborted"
    assert not cluster.events["answer_stored"]
    cluster.wall_time_s += INTERVAL_S
    cluster.factory = UploadFactory(deployment)
    await cluster.send_uploads([old_factory.build_upload(await cluster.wait_for_round(2), old_device_id)])
    await cluster.fill_round(2, device_ids)
    outcome = await cluster.close_round(2)
    assert (outcome.state, outcome.rejected_ids) == ("committed", (old_device_id,))
    assert [sorted(event["device_ids"]) for event in cluster.events["answer_stored"]] == [device_ids]


async def test_directory_for_the_new_helper_holds_no_private_key_of_the_earlier_one(deployment, tmp_path):
    directory = deployment.build_runtime(Role.AGGREGATION_HELPER).credentials.directory
    public_keys = initialize_helper(tmp_path / "helper_host", directory.name)
    helper = deployment.configuration.aggregation_helper.model_copy(update={"public_keys": public_keys})
    deployment.configuration = deployment.configuration.model_copy(update={"aggregation_helper": helper})
    async with serve_store(deployment), open_operator(deployment) as operator:
        for file_name in ("key.pem", "role.key"):
            with pytest.raises(InvalidInputError, match=file_name):
                await enroll_helper(operator, deployment.authority, "")
            assert not await operator.read_actions()
            (directory / file_name).unlink()
        assert await enroll_helper(operator, deployment.authority, "") == directory
    assert {path.name for path in directory.iterdir()} == {"authority.pem", "certificate.pem", "trust.json"}
