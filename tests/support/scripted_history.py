"""A scripted fleet on a stepped clock. It drives the real recorder, mechanisms and ledger, with at most one defect.

Nothing here depends on the machine's speed, so a correct script has no violation and a defect has a known one.
"""

import contextlib
import functools
import hashlib
import os
import types
from unittest import mock

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from dpsplit.accountant import ledger
from dpsplit.common.errors import UnavailableError
from dpsplit.configuration.endpoints import EdgeEndpoint
from dpsplit.detector.emission import Observation, select_cells
from dpsplit.device.device import RELEASE_WAIT_S
from dpsplit.device.events import CostChosen, ModelActivated, ReleaseCreated, ScoresObserved, StatusObserved
from dpsplit.device.frames import DetectionResult, Frame, Reason
from dpsplit.privacy.controller import NoiseController
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.layout import STATUS_INTERVAL, get_layout
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.release import create_release
from dpsplit.privacy.spending import TokenBucket
from dpsplit.protocol import budget_messages, messages
from dpsplit.protocol.approval import Approval, sign_approval
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import (
    REPLY_STRUCT,
    REQUEST_STRUCT,
    Kind,
    ReplyHeader,
    RequestHeader,
    Status,
    get_digest_prefix,
)
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import Signed
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.tools.simulation import recorder, recorder_network
from dpsplit.tools.simulation.final_read import FinalState, StoredVersion, write_final_state
from dpsplit.tools.simulation.history import DeviceRecord, FaultRecord, RunRecord, write_run_record
from dpsplit.transport.network import Network

APPROVAL_KEY = Ed25519PrivateKey.generate()
FPS = 15
PROFILE = get_profile("balanced")
LIMITS = compute_limits(PROFILE, fps=FPS)
FIRST_BLOCK = 10 * FPS * LIMITS.cap
PLAN = ledger.BudgetPlan(feature_budget=100 * FIRST_BLOCK, training_budget=8_000_000, planned_frame_count=10**9)
ENDPOINT = EdgeEndpoint(name="edge-0", port=1)
LAYOUT = get_layout((-0.7, -0.5, 0.2))
OBSERVATION = Observation(np.array([(x, 60, x + 20, 105, 0.9, 0) for x in range(0, 240, 24)], np.float32))
DEFECTIVE_FRAME_INDEX = 3


@functools.cache
def get_clip():
    return render_clip(SceneSettings(seed=5, frame_count=1, has_canary=True))


def add_dummy_signature(statement):
    return Signed(encode_message(statement), bytes(64))


def build_version(number, **fields):
    content = b"weights %d" % number
    return messages.ModelVersion(number, hashlib.sha256(content).digest(), number - 1, **{"origin": "base"} | fields)


class _UnconnectedNetwork(Network):
    def open_channel(self, endpoint, ticket, on_message, on_broken):
        return types.SimpleNamespace(send_message=len, close=int)


class Script:
    """The state that the scripted processes share. It also writes the run record and the final state."""

    def __init__(self, directory):
        self.directory, self.time_s = directory, 0.0
        self.accounts, self.faults, self.outcomes, self.run_fields = {}, [], [], {}
        self.versions = [StoredVersion(build_version(1), 0), StoredVersion(build_version(2), 1)]

    def monotonic(self):
        self.time_s += 1e-6
        return self.time_s

    @contextlib.contextmanager
    def record_history(self):
        with (
            mock.patch.object(recorder, "time", self),
            mock.patch.object(recorder_network, "time", self),
            mock.patch.object(recorder, "read_udp_drop_count", int),
        ):
            yield self
        self._write_final_records()

    def _write_final_records(self):
        devices = [
            DeviceRecord(name, index % 2, False, "day", account.feature_budget, PLAN.training_budget)
            for index, (name, account) in enumerate(self.accounts.items())
        ]
        fields = {"seed": 0, "duration_s": self.time_s, "fps": FPS, "round_interval_s": 10, "start_monotonic_s": 0}
        fields |= {"profile": PROFILE, "district_count": 2, "devices": devices, "faults": self.faults}
        fields |= {"udp_drop_count": 0, "device_process_count": len(devices)}
        write_run_record(self.directory, RunRecord(**fields | self.run_fields))
        write_final_state(
            self.directory,
            FinalState(
                self.monotonic(),
                self.accounts,
                self.versions,
                self.outcomes,
                [build_version(1).digest],
                APPROVAL_KEY.public_key().public_bytes_raw(),
            ),
        )


class ScriptedProcess:
    def __init__(self, script, role, name):
        self.script, self.name = script, name
        self.recorder = recorder.Recorder(script.directory, role, name)
        self.network = self.recorder.wrap_network(_UnconnectedNetwork())

    def record_call(self, method, request, response):
        async def send():
            if isinstance(response, UnavailableError):
                raise response
            return encode_message(response)

        body = request if isinstance(request, bytes) else encode_message(request)
        with contextlib.suppress(StopIteration, UnavailableError):
            self.network.exchange(ENDPOINT, method.name, body, send).send(None)


class ScriptedDevice(ScriptedProcess):
    """One run of a device, together with the accountant's and the edge's answers to it."""

    def __init__(self, script, name, *, plan=PLAN, version=1, defect=None):
        super().__init__(script, Role.DEVICE, name)
        self.defect, self.sequence, self.spend, self.granted_total = defect, 0, 0, 0
        self.limits = compute_limits(script.run_fields.get("profile", PROFILE), fps=script.run_fields.get("fps", FPS))
        self.bucket, self.controller = TokenBucket(self.limits), NoiseController(self.limits)
        self.recorder.get_candidates = lambda _: OBSERVATION.candidates
        self.connect_edge("edge-0")
        self.account = script.accounts.get(name) or ledger.create_account(name, bytes(32), plan)
        self.open_incarnation(version)

    def open_with_reservation(self, total):
        reservation = budget_messages.ReserveBudgetRequest(self.account.incarnation + 1, total, 0)
        request = budget_messages.OpenIncarnationRequest(
            self.account.incarnation, os.urandom(32), reservation=reservation
        )
        self.account = ledger.reserve_budget(ledger.open_incarnation(self.account, request), reservation)
        self.spend = 0
        self.granted_total = self.account.incarnation_total
        grant = add_dummy_signature(budget_messages.Grant(self.name, self.account.incarnation, self.granted_total))
        granted = budget_messages.ReserveBudgetResponse(grant, self.account.unreserved_budget, 1)
        response = budget_messages.OpenIncarnationResponse(True, self.account.incarnation, 1, reservation=granted)
        self.record_call(budget_messages.OPEN_INCARNATION, request, response)

    def open_incarnation(self, version=1):
        request = budget_messages.OpenIncarnationRequest(self.account.incarnation, os.urandom(32))
        self.account, self.spend = ledger.open_incarnation(self.account, request), 0
        self.record_call(
            budget_messages.OPEN_INCARNATION,
            request,
            budget_messages.OpenIncarnationResponse(True, self.account.incarnation, version),
        )

    @property
    def account(self):
        return self.script.accounts[self.name]

    @account.setter
    def account(self, account):
        self.script.accounts[self.name] = account

    def connect_edge(self, name):
        self.channel = self.network.open_channel(EdgeEndpoint(name=name, port=1), None, lambda _: None, None)

    def change_account(self, **fields):
        self.account = replace(self.account, **fields)

    def reserve_budget(self, total=None):
        total = round(20 * self.limits.fps) * self.limits.cap if total is None else total
        request = budget_messages.ReserveBudgetRequest(self.account.incarnation, total, 0)
        self.account = ledger.reserve_budget(self.account, request)
        self.granted_total = self.account.incarnation_total
        grant = add_dummy_signature(budget_messages.Grant(self.name, self.account.incarnation, self.granted_total))
        self.record_call(
            budget_messages.RESERVE_BUDGET,
            request,
            budget_messages.ReserveBudgetResponse(grant, self.account.unreserved_budget, 1),
        )
        self.channel.send_message(REQUEST_STRUCT.pack(*RequestHeader(Kind.HEARTBEAT, 1)) + encode_message(grant))

    def load_version(self, number, *, content=None, approval_key=APPROVAL_KEY):
        self.version = build_version(number)
        approval = approval_key and sign_approval(Approval(number, self.version.digest, bytes(32)), approval_key)
        content = content or b"weights %d" % number
        response = messages.GetModelResponse(add_dummy_signature(self.version), content, approval=approval)
        self.record_call(messages.GET_MODEL, messages.GetModelRequest(number), response)
        self.recorder.record_event(ModelActivated(number, self.version.digest))

    def kill(self):
        self.script.faults.append(FaultRecord("kill", "device", [self.name], self.script.time_s, self.script.time_s))

    def capture_frame(self, index):
        self.script.time_s += 1 / FPS
        frame = Frame(
            index,
            index / self.limits.fps,
            self.script.time_s,
            get_clip().frames[0],
            get_clip().labels[0],
        )
        self.recorder.record_capture(frame)
        return frame

    def deliver_result(self, frame, *, reason=None, reply=None):
        latency_ms = (self.script.time_s - frame.captured_at_s) * 1000
        boxes = np.column_stack([frame.labels[:, 1:], np.ones(len(frame.labels)), frame.labels[:, 0]])
        fields = (self.version.version, self.version.digest, latency_ms, boxes, self.sequence, reply)
        source = "offloaded" if reply else "local"
        self.recorder.record_result(DetectionResult(frame.index, frame.timestamp_s, source, reason, *fields))

    def process_frames(self, indexes):
        for index in indexes:
            self.process_frame(index, self.defect if index == DEFECTIVE_FRAME_INDEX else None)

    def process_frame(self, index, defect=None):
        frame = self.capture_frame(index)
        reasons = {
            "skip empty scene": Reason.TIMEOUT,
            "false exhaustion": Reason.BUDGET_EXHAUSTED,
            "backoff without refusal": Reason.EDGE_OVERLOADED,
        }
        if defect in reasons:
            return self.deliver_result(frame, reason=reasons[defect])
        header, payload = self._create_release(frame, self._choose_cost(frame, defect), defect)
        self.script.time_s += 0.001 if defect == "early send" else RELEASE_WAIT_S
        header = {
            "understated cost": header._replace(cost=1),
            "other model": header._replace(digest_prefix=7),
        }.get(defect, header)
        trailer = frame.pixels[0].tobytes() if defect == "appended pixels" else b""
        for _ in range({"endless retries": 9, "no retry": 1}.get(defect, 1 + index % 2)):
            self.channel.send_message(REQUEST_STRUCT.pack(*header) + payload + trailer)
        if defect == "fresh noise on retry":
            release = create_release(None, cost=header.cost, layout=LAYOUT)
            self.channel.send_message(REQUEST_STRUCT.pack(*header) + release.payload)
        if defect == "telemetry":
            self.channel.send_message(
                REQUEST_STRUCT.pack(*RequestHeader(Kind.HEARTBEAT, 2)) + OBSERVATION.candidates[0].tobytes()
            )
        delays_s = {"late reply": 0.2, "reply 155 ms after the capture": 0.155 - RELEASE_WAIT_S}
        self.script.time_s += delays_s.get(defect, 0.01)
        return self._answer_release(frame, defect)

    def _answer_release(self, frame, defect):
        if defect in ("ignored release", "invented refusal"):
            return self.deliver_result(frame, reason=Reason.TIMEOUT if "ignored" in defect else Reason.REFUSED_DEADLINE)
        reply = bytes(8)
        if defect != "invented reply":
            self.channel.receive_message(
                REPLY_STRUCT.pack(*ReplyHeader(Kind.RELEASE, self.sequence, Status.OK, 12, 0, 1, 0)) + reply
            )
        arguments = {"object_score": 0.9 if defect == "local scores" else 0.0}
        self.controller.observe_scores(**arguments)
        self.recorder.record_event(ScoresObserved(arguments, self.sequence))
        for _ in range({"lost result": 0, "double result": 2}.get(defect, 1)):
            self.deliver_result(frame, reply=reply)
        return None

    def _choose_cost(self, frame, defect):
        arguments = {
            "max_cost": self.bucket.add_frame(frame.timestamp_s),
            "remaining_budget": 10**15,
            "remaining_frame_count": 0,
        }
        cost = self.controller.choose_cost(**arguments)
        self.recorder.record_event(CostChosen(arguments, cost))
        self.bucket.spend_tokens(cost)
        if self.defect == "no token bucket":
            return self.limits.cap
        return {"cost from content": LIMITS.levels[0], "cost above cap": 2 * PROFILE.cap}.get(defect, cost)

    def _create_release(self, frame, cost, defect):
        self.sequence += defect != "reused sequence"
        self.spend += 0 if defect == "uncounted cost" else cost
        clean_cells = select_cells(OBSERVATION, layout=LAYOUT, sequence=self.sequence)
        clean_cells = None if self.defect == "missed ticks" else clean_cells
        release = create_release(clean_cells, cost=cost, layout=LAYOUT)
        if self.defect == "true cells first":
            first_cell = clean_cells[:1].astype("<u2").tobytes()
            object.__setattr__(release, "payload", first_cell + release.payload[:-2])
        if defect == "size from content":
            object.__setattr__(release, "payload", release.payload + b"0")
        event = ReleaseCreated(
            frame_index=frame.index,
            incarnation=self.account.incarnation,
            sequence=self.sequence,
            release=release,
            cumulative_spend=self.spend,
            clean_cells=clean_cells,
            layout=LAYOUT,
            version=self.version.version,
            digest=self.version.digest,
        )
        self.recorder.record_event(event)
        if self.sequence % STATUS_INTERVAL == 0:
            statuses = (0, 1, 2) if self.defect == "local status" else LAYOUT.read_status(release.payload)
            self.controller.observe_status(statuses=statuses)
            self.recorder.record_event(StatusObserved(statuses, self.sequence))
        header = RequestHeader(Kind.RELEASE, self.sequence, get_digest_prefix(self.version.digest), cost, self.spend)
        return header, release.payload


def start_device(script, name="camera", *, version=1, **options):
    device = ScriptedDevice(script, name, version=version, **options)
    device.reserve_budget()
    device.load_version(version)
    return device
