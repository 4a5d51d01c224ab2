"""One device's uploads: P2, P3, P4, B4, M10, and its part of M1, M2 and M9."""

import math

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.aggregation.masking import build_mechanism
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS
from dpsplit.tools.simulation.checker import statistics
from dpsplit.tools.simulation.checker.device_history import DeviceHistory
from dpsplit.tools.simulation.checker.summary import Subject, Summary
from dpsplit.tools.simulation.checker.versions import Registry
from dpsplit.tools.simulation.recorded_events import UploadRecorded, UploadTransmitted

MAX_SIGN_COUNT = 1024


def is_masked(high_bytes: bytes) -> bool:
    """Return whether the values' high bytes are uniform, with no run of the 0 and 255 that unmasked values have."""
    values = np.frombuffer(high_bytes, np.uint8)
    has_clear_run = statistics.has_improbable_run((values == 0) | (values == 255), 2 / 256)
    return not has_clear_run and statistics.is_uniform(statistics.count_quantiles(values / 256))


def check_uploads(history: DeviceHistory, registry: Registry) -> None:
    device_id, summary, generator = history.label, history.summary, history.create_generator("uploads")
    created = {upload.upload_digest: upload for _, upload in history.list_events(UploadRecorded)}
    labels, signs = [], []
    for upload in created.values():
        label = f"{device_id} round {upload.parameters.round_number}"
        quantiles = _check_upload(upload, Subject(label, summary), generator)
        mask_signs = np.frombuffer(upload.high_bytes, np.uint8) > 127
        for part_label, part_signs in ((label, quantiles > 0.5), (f"{label} (mask)", mask_signs)):
            labels.append(part_label)
            signs.append(np.packbits(part_signs[: min(len(part_signs) // 8 * 8, MAX_SIGN_COUNT)]).tobytes())
            summary.add_sample("share_signs", generator.random(), (part_label, signs[-1]))
    check_independence(labels, signs, summary)

    sent_digests: dict[int, bytes] = {}
    for _, sent in history.list_events(UploadTransmitted):
        subject = Subject(f"{device_id} round {sent.round_number}", summary)
        summary.add_total("upload_retransmission_count", int(sent.round_number in sent_digests))
        first_digest = sent_digests.setdefault(sent.round_number, sent.upload_digest)
        subject.check_item("B4", first_digest == sent.upload_digest, "two different uploads were sent")
        original = created.get(sent.upload_digest)
        is_original = sent.is_canonical and original and original.values_digest == sent.values_digest
        subject.check_item("P2", is_original, "the upload carries bytes other than the masked update that was created")
        if original and _compute_norm_ratio(original) <= 1:
            summary.add_fact("valid_uploads", f"{sent.round_number}/{device_id}", original.checksum)

    listed = registry.uploads_by_device.get(device_id, [])
    history.check_item("M2", len({digest for _, digest in listed}) == len(listed), "one upload is listed twice")
    for statement, digest in listed:
        round_number, detail = statement.round_number, f"version {statement.version} lists an upload of {device_id}"
        is_sent = sent_digests.get(round_number) == digest and digest in created
        summary.check_item(("M1", "M9"), is_sent, f"{detail} that it did not send")
        if is_sent:
            norm_ratio = _compute_norm_ratio(created[digest])
            summary.check_item("M10", norm_ratio <= 1, f"{detail} with {norm_ratio:.4g} times the bound")
            summary.add_total(f"listed_count/{round_number}", 1)
            summary.add_total(f"clipped_sum/{round_number}", created[digest].clipped_update.astype(np.int64))
            summary.add_total(f"noised_sum/{round_number}", created[digest].noised_update.astype(np.int64))


def _compute_norm_ratio(upload: UploadRecorded) -> float:
    norm = float(np.linalg.norm(upload.noised_update.astype(np.float64)))
    return norm / build_mechanism(upload.parameters).norm_bound_steps


def _check_upload(upload: UploadRecorded, subject: Subject, generator: np.random.Generator) -> NDArray[np.float64]:
    parameters, clipped_update = upload.parameters, upload.clipped_update.astype(np.int64)
    norm, max_norm = math.sqrt(clipped_update @ clipped_update), FULL_SIGMA_STEPS / parameters.noise_multiplier
    detail = f"the update's norm is {norm:.1f} steps, and its charge pays for {max_norm:.1f}"
    subject.check_item(("P3", "B9"), norm <= max_norm * (1 + 1e-12), detail)
    subject.check_item("P2", is_masked(upload.high_bytes), "the upload, or a part of it, has no mask")
    noise = upload.noised_update - clipped_update
    sigma = build_mechanism(parameters).share_sigma_steps
    quantiles = statistics.draw_quantiles(noise, noise + 1, sigma=sigma, generator=generator)
    subject.summary.add_total("share_quantile_counts", bin_counts := statistics.count_quantiles(quantiles))
    check_distribution(bin_counts, subject)
    subject.check_item("P4", statistics.has_independent_signs(quantiles > 0.5), "its noise values depend on each other")
    return quantiles


def check_independence(labels: list[str], signs: list[bytes], summary: Summary) -> None:
    summary.add_evidence("P4", len(signs))
    if (pair := statistics.find_correlated_pair(signs)) is not None:
        summary.add_violation("P4", f"the noise of {labels[pair[0]]} is correlated with that of {labels[pair[1]]}")


def check_distribution(bin_counts: NDArray[np.int64], subject: Subject) -> None:
    detail = f"the noise does not have the declared distribution: {statistics.describe_central_mass(bin_counts)}"
    subject.check_item("P3", statistics.is_uniform(bin_counts), detail)
