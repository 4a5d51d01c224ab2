import msgspec
import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.model import build_model
from dpsplit.detector.model_delta import apply_delta
from dpsplit.edge.model_transfers import MAX_MODEL_COUNT, ModelTransfers, OfferedModel
from dpsplit.protocol.messages import MODEL_PART_BYTES, GetModelRequest
from dpsplit.protocol.model_download import ModelDownload
from dpsplit.protocol.signatures import Signed
from tests.support.approval import build_trained_model


def build_offer(number):
    return OfferedModel(number, Signed(b"%d" % number, b""), None, build_trained_model(number))


async def get_part(download, *numbers):
    """Ask a new edge that has held the versions `numbers`, and serves the last."""
    edge, request = ModelTransfers(), download.build_request(1)
    for number in numbers:
        edge.add_model(build_offer(number).model)
    return edge.get_part(await edge.start_transfer(build_offer(numbers[-1]), request.cached_digest), request)


async def complete_download(download, *numbers):
    """Return the response, and the number of bytes that it took."""
    size_bytes, response = 0, None
    while response is None:
        part = await get_part(download, *numbers)
        size_bytes, response = size_bytes + len(part.content + part.delta), download.add_part(part)
    return response, size_bytes


@pytest.mark.parametrize(("number", "saved_bytes"), [(1, MODEL_PART_BYTES), (2, 0)])
async def test_download_resumes_on_any_edge_that_serves_its_version(number, saved_bytes):
    download, offer = ModelDownload(None), build_offer(number)
    assert download.add_part(await get_part(download, 1)) is None
    response, size_bytes = await complete_download(download, number)
    assert (response.version, size_bytes) == (offer.version, len(offer.model.content) - saved_bytes)
    assert response.content == offer.model.content


@pytest.mark.parametrize("held_number", [1, 4])
async def test_device_that_holds_an_earlier_or_a_later_version_gets_a_delta(held_number):
    held, offered = build_offer(held_number).model, build_offer(3).model
    response, size_bytes = await complete_download(ModelDownload(held.digest), 1, 2, 4, 3)
    assert apply_delta(held.content, response.delta) == offered.content
    assert size_bytes < len(offered.content) / 10


@pytest.mark.parametrize("changes", [{"remaining_bytes": 2**40}, {"content": b""}])
async def test_endless_download_is_refused(changes):
    download = ModelDownload(None)
    part = await get_part(download, 1)
    with pytest.raises(InvalidInputError, match="invalid part"):
        download.add_part(msgspec.structs.replace(part, **changes))


@pytest.mark.parametrize("has_same_base", [True, False])
async def test_device_whose_last_round_was_long_ago_gets_a_delta(has_same_base):
    edge, models = ModelTransfers(), [build_trained_model(seed) for seed in range(MAX_MODEL_COUNT + 2)]
    if not has_same_base:
        models[-1] = build_model(models[-1].weights, models[-1].spec, {"name": "imported"})
    for model in models:
        edge.add_model(model)
    offer, request = OfferedModel(9, Signed(b"", b""), None, models[-1]), GetModelRequest(1, models[0].digest)
    part = edge.get_part(await edge.start_transfer(offer, request.cached_digest), request)
    if has_same_base:
        assert part.delta and apply_delta(models[0].content, part.delta) == models[-1].content
    else:
        assert part.content and models[-1].content.startswith(part.content)
