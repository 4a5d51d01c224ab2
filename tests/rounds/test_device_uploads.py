import numpy as np
import pytest

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError
from dpsplit.device.training.uploads import build_upload, check_round
from tests.support.rounds import UploadFactory


@pytest.mark.parametrize("options", [{"planned_count": 500_000}, {"clip_norm": 1.5}, {"noise_multiplier": 1.2}])
def test_round_beyond_the_devices_configuration_is_refused(deployment, options):
    factory, configuration = UploadFactory(deployment), deployment.configuration
    check_round(factory.build_round(), configuration)
    with pytest.raises(PermissionDeniedError, match=next(iter(options))):
        check_round(factory.build_round(**options), configuration)


def test_device_without_a_configured_helper_key_builds_no_upload(deployment):
    verified_round = UploadFactory(deployment).build_round()
    for helper in (None, deployment.configuration.aggregation_helper.model_copy(update={"public_keys": None})):
        configuration = deployment.configuration.model_copy(update={"aggregation_helper": helper})
        with pytest.raises(PermissionDeniedError, match="init-helper"):
            check_round(verified_round, configuration)
        with pytest.raises(InvalidInputError, match="init-helper"):
            build_upload(verified_round, configuration, "a", np.zeros(verified_round.value_count, np.int64))
