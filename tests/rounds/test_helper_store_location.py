from dpsplit.protocol.identity import Role
from dpsplit.protocol.round_messages import GET_MASK_SUM
from dpsplit.rounds.aggregation_helper.server import run_aggregation_helper
from dpsplit.store.sqlite_backend import DATABASE_FILE_NAME, create_database
from dpsplit.transport.runtime import Runtime
from tests.rounds.test_aggregation_helper import HelperClient
from tests.support.deployment import run_role


async def test_operator_configuration_cannot_select_another_store(deployment):
    """The operator writes the helper's dpsplit.toml, and can add files to the credentials that it sends."""
    client, runtime = HelperClient(deployment), deployment.build_runtime(Role.AGGREGATION_HELPER)
    request = client.build_request()
    async with client.serve_helper():
        answer = await client.call_method(GET_MASK_SUM, request)
    await client.runtime.client.close()
    configuration = runtime.configuration
    create_database(runtime.credentials.directory / DATABASE_FILE_NAME)
    configuration = configuration.model_copy(update={"data_directory": configuration.credentials_directory})
    async with run_role(run_aggregation_helper, Runtime(configuration, runtime.role, runtime.name)):
        assert await client.call_method(GET_MASK_SUM, request) == answer
