import numpy as np
import pytest
from msgspec.structs import replace

from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.aggregation.field import decode_elements, sum_vectors
from dpsplit.privacy.aggregation.masking import sum_masks, unmask_sum
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS
from dpsplit.rounds.aggregation_helper.server import MaskCache
from tests.support.rounds import UploadFactory, list_device_ids


@pytest.fixture
def factory(deployment):
    return UploadFactory(deployment)


@pytest.fixture
def helper_key(deployment):
    return deployment.helper_keys.role_key


def decode_masked_update(upload, value_count):
    return decode_elements(upload.values[: 6 * value_count], value_count)


def test_removing_the_mask_restores_signed_values(factory, helper_key):
    verified_round, update = factory.build_round(value_count=5), np.array([0, 1, -1, 2**40, -(2**40)])
    upload = factory.build_unclipped_upload(verified_round, "a", update)
    seed, _ = verified_round.open_seed(upload.header, helper_key)
    assert unmask_sum(decode_masked_update(upload, 5), sum_masks([seed], 5)).tolist() == update.tolist()


def test_masked_zeros_are_uniform_and_differ_between_uploads(factory):
    verified_round = factory.build_round(value_count=20_000)
    first, second = (factory.build_unclipped_upload(verified_round, "a", np.zeros(20_000, np.int64)) for _ in range(2))
    bit_means = np.unpackbits(np.frombuffer(first.values[:-32], np.uint8)).reshape(-1, 48).mean(axis=0)
    assert np.abs(bit_means - 0.5).max() < 0.025
    assert (decode_masked_update(first, 20_000) != decode_masked_update(second, 20_000)).all()


@pytest.mark.parametrize(
    ("device_id", "round_options"), [("b", {}), ("a", {"round_number": 2}), ("a", {"clip_norm": 2})]
)
def test_seed_opens_only_for_its_device_and_parameters(factory, helper_key, device_id, round_options):
    upload = factory.build_upload(factory.build_round(), "a")
    other_round = factory.build_round(**round_options)
    header = replace(upload.header, device_id=device_id)
    with pytest.raises(InvalidInputError, match="does not decrypt"):
        other_round.open_seed(header, helper_key)


def test_seed_with_a_low_order_point_is_invalid_input(factory, helper_key):
    verified_round = factory.build_round()
    with pytest.raises(InvalidInputError, match="does not decrypt"):
        verified_round.open_seed(
            factory.build_malformed_upload(verified_round, "a", sealed_seed=bytes(80)).header, helper_key
        )


@pytest.mark.parametrize(
    "options",
    [{"planned_count": 199}, {"noise_multiplier": float("nan")}, {"clip_norm": float("inf")}, {"value_count": 2**40}],
)
def test_signed_parameters_with_invalid_values_are_refused(factory, options):
    with pytest.raises(InvalidInputError, match=next(iter(options))):
        factory.build_round(**options)


@pytest.mark.parametrize("clip_norm", [0.01, 5.0])
def test_each_side_adds_the_full_noise_at_the_rounds_clip_norm(factory, helper_key, clip_norm):
    """Also covers all-zero updates, and the independence of two equal-sized parts of an update."""
    value_count = 8000
    verified_round = factory.build_round(value_count=value_count, clip_norm=clip_norm, planned_count=300)
    mechanism = verified_round.mechanism
    uploads = [factory.build_upload(verified_round, device_id) for device_id in list_device_ids(230)]
    cache = MaskCache(verified_round, helper_key)
    assert all(cache.add_headers([upload.header for upload in uploads]))
    uploads = uploads[:210]
    mask_sum = sum_masks([verified_round.open_seed(upload.header, helper_key)[0] for upload in uploads], value_count)
    masked_sum = sum_vectors((decode_masked_update(upload, value_count) for upload in uploads), value_count)
    device_noise = unmask_sum(masked_sum, mask_sum)
    dropout_noise = mechanism.sample_dropout_noise(contributor_count=210)
    answer = decode_elements(cache.compute_answer([upload.header for upload in uploads]), value_count)
    assert device_noise.std() < 0.9 * FULL_SIGMA_STEPS
    for noise in (device_noise + dropout_noise, unmask_sum(mask_sum, answer)):
        assert noise.std() == pytest.approx(2.0 * mechanism.clip_steps, rel=0.05)
        assert abs(np.corrcoef(noise.reshape(2, -1))[0, 1]) < 0.1
