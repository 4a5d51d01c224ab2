"""P1 on every process, P2 on a device's procedure calls, and the bounds of L4."""

import msgspec
import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol import round_messages
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.replay_messages import REPLAY_SEGMENT
from dpsplit.tools.simulation.checker.device_history import Call, ProcessRun
from dpsplit.tools.simulation.checker.summary import Summary
from dpsplit.tools.simulation.history import RunRecord
from dpsplit.tools.simulation.history_events import EventLog
from dpsplit.tools.simulation.network import DEVICE_METHODS
from dpsplit.tools.simulation.recorded_events import CallsScanned, CanaryFound

MAX_TRANSMISSION_COUNT = 3
CALL_WINDOW_S = 10
MAX_CALL_COUNT = 500
MAX_QUEUED_S = 10
MAX_DEVICE_PROCESS_BYTES = 512 * 2**20
MAX_BYTES_PER_DEVICE = 8 * 2**20
MAX_SERVER_PROCESS_BYTES = 8 * 2**30
MAX_STORE_BYTES = 3 * 2**30


def check_canaries(events: EventLog, label: str, summary: Summary) -> None:
    summary.add_evidence("P1", sum(event.message_count for _, event in events.iterate_events(CallsScanned)))
    for _, event in events.iterate_events(CanaryFound):
        summary.add_violation("P1", f"{label}: {event.link_name} carried the canary pixels as {event.encoding}")


def check_device_traffic(run: ProcessRun, fps: float) -> None:
    summary = run.summary
    check_canaries(run.events, run.label, summary)
    summary.add_evidence("P1", len(run.requests) + len(run.replies))
    for call in run.calls:
        run.check_item("P2", _is_declared(call), f"a request of {call.method_name} holds undeclared content")
    sequences, counts = np.unique(run.transmissions["sequence"], return_counts=True)
    summary.add_total("release_retransmission_count", int(counts.sum()) - len(counts))
    summary.add_maximum("transmission_count", int(counts.max(initial=0)))
    detail = f"sequence {{}} was sent more than {MAX_TRANSMISSION_COUNT} times"
    run.check_items("L4", sequences, counts <= MAX_TRANSMISSION_COUNT, detail)
    times_s = np.array([call.started_at_s for call in run.calls])
    call_count = int((times_s.searchsorted(times_s + CALL_WINDOW_S) - np.arange(len(times_s))).max(initial=0))
    summary.add_maximum("call_count", call_count)
    run.check_item("L4", call_count <= MAX_CALL_COUNT, f"{call_count} calls in {CALL_WINDOW_S} s")
    delivered_counts = run.results["time_s"].searchsorted(run.captures["time_s"])
    queued_count = int((np.arange(1, len(run.captures) + 1) - delivered_counts).max(initial=0))
    summary.add_maximum("queued_frame_count", queued_count)
    detail = f"{queued_count} frames waited for their results at once"
    run.check_item("L4", queued_count <= MAX_QUEUED_S * max(fps, 1), detail)


def _is_declared(call: Call[bytes | None, bytes]) -> bool:
    """Return whether the request holds its declared fields and nothing else. Other modules check the large ones."""
    if call.method_name not in DEVICE_METHODS or call.request is None:
        return call.method_name in (round_messages.SEND_UPLOAD.name, REPLAY_SEGMENT.name)
    try:
        request = decode_message(call.request, DEVICE_METHODS[call.method_name].request_type)
    except InvalidInputError:
        return False
    # Values are compared, because a float field may hold an integer. Encoding them again exposes a repeated key.
    fields, declared_fields = map(msgspec.msgpack.decode, (call.request, encode_message(request)))
    return fields == declared_fields and encode_message(fields) == call.request


def check_resources(run_record: RunRecord, summary: Summary) -> None:
    devices_per_process = len(run_record.devices) / max(run_record.device_process_count, 1)
    max_device_bytes = MAX_DEVICE_PROCESS_BYTES + MAX_BYTES_PER_DEVICE * devices_per_process
    for memory in run_record.memory_samples:
        summary.add_maximum(f"pss_bytes/{memory.role}", memory.max_pss_bytes)
        max_bytes = max_device_bytes if memory.role == Role.DEVICE else MAX_SERVER_PROCESS_BYTES
        detail = f"a {memory.role} process used {memory.max_pss_bytes} bytes at {memory.time_s:.0f} s"
        summary.check_item("L4", memory.max_pss_bytes <= max_bytes, detail)
    for store in run_record.store_samples:
        summary.add_maximum("store_bytes", store.size_bytes)
        detail = f"the store used {store.size_bytes} bytes at {store.time_s:.0f} s"
        summary.check_item("L4", store.size_bytes <= MAX_STORE_BYTES, detail)
