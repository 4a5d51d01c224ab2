"""The servers' aggregation work for one round, by the production classes, with messages passed as objects.

This is the scope of Flower's figure in `flower_round.py`. It adds what Flower does not do: signing and twice verifying
each receipt, verifying each norm proof, and sampling both servers' noise, with the tables built from scratch.
"""

import asyncio
import contextlib
import tempfile
import time
from pathlib import Path

from dpsplit.device.training.uploads import build_upload
from dpsplit.edge.district_sum import DistrictSum
from dpsplit.launcher.initialization import initialize_synthetic_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.privacy.aggregation.field import decode_elements
from dpsplit.privacy.aggregation.masking import VerifiedRound, build_manifest, unmask_sum
from dpsplit.protocol.budget_messages import Receipt
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import RoundParameters
from dpsplit.protocol.signatures import Signer
from dpsplit.rounds.aggregation_helper.server import MaskCache
from dpsplit.rounds.coordinator.upload_table import UploadTable
from dpsplit.transport.runtime import Runtime

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from round_load import build_clipped_update, get_device_id, measure_noise_ratio


def measure_aggregation(invited_count, upload_count, value_count):
    with tempfile.TemporaryDirectory() as directory:
        configuration = initialize_synthetic_deployment(Path(directory) / "deployment", build_local_table())
        accountant, coordinator, helper = (
            Runtime(configuration, role, configuration.get_endpoints(role)[0].name).credentials
            for role in (Role.ACCOUNTANT, Role.COORDINATOR, Role.AGGREGATION_HELPER)
        )
        accountant_signer, helper_key = Signer(accountant), X25519PrivateKey.from_private_bytes(helper.role_key)
        parameters = RoundParameters(1, 1, bytes(32), value_count, 1.0, 2.0, invited_count)
        verified_round = VerifiedRound(Signer(coordinator).sign_statement(parameters), coordinator.trust)
    mechanism, cpu_s = verified_round.mechanism, {}
    clipped_update = build_clipped_update(mechanism, value_count)

    @contextlib.contextmanager
    def measure_cpu_time(role):
        start_s = time.process_time()
        yield
        cpu_s[role] = time.process_time() - start_s

    async def add_uploads(uploads):
        for upload in uploads:
            await district_sum.add_upload(upload.header.device_id, upload)

    with measure_cpu_time("device"):
        stored_uploads = [
            build_upload(verified_round, configuration, device_id, mechanism.add_noise_share(clipped_update))
            for device_id in map(get_device_id, range(upload_count))
        ]
    start_s, uploads = time.process_time(), []
    for stored in stored_uploads:
        receipt = Receipt(stored.device_id, 1, stored.parameters.digest, stored.upload_digest)
        uploads.append(stored.attach_receipt(accountant_signer.sign_statement(receipt)))
    district_sum, table = DistrictSum(verified_round, max_size_bytes=2**31), UploadTable()
    district_sum.invited_ids.update(map(get_device_id, range(invited_count)))
    with measure_cpu_time("edge"):
        asyncio.run(add_uploads(uploads))
    table.add_uploads("edge", district_sum.list_uploads(0))
    cache, held_uploads = MaskCache(verified_round, helper_key), table.list_unverified_uploads()
    with measure_cpu_time("aggregation_helper"):
        helper_shares = cache.add_headers([upload.header for upload in held_uploads])
    with measure_cpu_time("coordinator"):
        for upload, helper_share in zip(held_uploads, helper_shares, strict=True):
            is_valid = verified_round.proof.verify_shares(upload.verifier_share, helper_share, upload.header.commitment)
            table.record_verdict(upload.header, is_valid=is_valid)
    device_ids = table.assign_uploads()["edge"]
    masked_sum = asyncio.run(district_sum.sum_uploads(device_ids))
    table.record_sum(device_ids)
    dropout_noise = mechanism.sample_dropout_noise(contributor_count=len(device_ids))
    headers = table.list_summed_headers()
    build_manifest(verified_round.signed_parameters, headers)
    answer = decode_elements(cache.compute_answer(headers), value_count)
    steps = unmask_sum(masked_sum + dropout_noise, answer)
    return {
        "server_cpu_s": round(time.process_time() - start_s, 4),
        "client_cpu_s": round(cpu_s["device"] / upload_count, 5),
        "cpu_ms_per_upload": {role: round(1000 * value / upload_count, 2) for role, value in cpu_s.items()},
        "upload_size_bytes": len(uploads[0].values),
        "verifier_share_size_bytes": len(helper_shares[0]),
        "noise_ratio": round(measure_noise_ratio(parameters, device_ids, steps), 4),
    }
