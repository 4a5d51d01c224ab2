"""CPU time per frame of a device's state machine: budget, choice of the level, headers, sessions and deadlines.

It leaves out the noise, the cipher and the sockets. With many devices in one process, as in a simulation, each frame
finds its device's objects outside the processor's caches.
"""

import argparse
import gc
import json
import time

from dpsplit.detector.model import load_packaged_model
from dpsplit.device import transitions
from dpsplit.device.link import state_machine
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.release import create_release
from dpsplit.protocol.budget_messages import ReserveBudgetResponse
from dpsplit.protocol.datagrams import REPLY_STRUCT, REQUEST_STRUCT, Kind, ReplyHeader, Status
from dpsplit.protocol.signatures import Signed

FPS = 15
WAIT_S = 0.025
ROUND_TRIP_S = 0.055
GRANTED_TOTAL = 2**50
LIMITS = compute_limits(get_profile("balanced"), fps=FPS)
MODEL = transitions.ModelLoaded(1, bytes(range(32)), load_packaged_model().spec.layout)


def build_reply(kind, sequence):
    return REPLY_STRUCT.pack(*ReplyHeader(kind, sequence, Status.OK, 3, GRANTED_TOTAL, 1, 0)) + bytes(40)


def answer_heartbeats(machine, actions, now_s):
    for action in actions:
        if type(action) is transitions.SendDatagram and action.plaintext[0] == Kind.HEARTBEAT:
            reply = build_reply(*REQUEST_STRUCT.unpack_from(action.plaintext)[:2])
            machine.handle_input(transitions.DatagramReceived(action.session_number, reply), now_s)


def start_machine():
    machine = state_machine.DeviceStateMachine(MODEL, LIMITS, is_recorded=False, now_s=0)
    machine.handle_input(transitions.IncarnationOpened(1, 0), 0)
    response = ReserveBudgetResponse(Signed(b"", b""), GRANTED_TOTAL, 10**9)
    machine.handle_input(transitions.GrantReceived(machine.budget.build_request(None), response, GRANTED_TOTAL, 1e9), 0)
    for opened in (transitions.SessionOpened(1), transitions.SessionOpened(2, is_standby=True)):
        answer_heartbeats(machine, machine.handle_input(opened, 0), ROUND_TRIP_S)
    return machine


def measure_frame_time_s(device_count, frame_count):
    machines = [start_machine() for _ in range(device_count)]
    offloaded_count = 0
    start_s = time.thread_time()
    for index in range(1, frame_count + 1):
        for position, machine in enumerate(machines):
            now_s = index / FPS + position * 1e-9  # as in a fleet, no two devices share a time's object
            due = transitions.SlotDue(index, now_s, now_s - WAIT_S, now_s, get_no_cells, 0, 0, now_s + 1 / FPS)
            actions = machine.handle_input(due, now_s)
            if machine.timer_s < now_s + ROUND_TRIP_S or len(actions) > 3:
                answer_heartbeats(machine, actions, now_s)
        reply = build_reply(Kind.RELEASE, index)
        for machine in machines:
            actions = machine.handle_input(transitions.DatagramReceived(1, reply), index / FPS + ROUND_TRIP_S)
            offloaded_count += machine.timer_s > 0 and actions[-1].reason is None
    duration_s = time.thread_time() - start_s
    assert offloaded_count == device_count * frame_count
    return duration_s / offloaded_count


def get_no_cells(sequence, cost):
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device-counts", type=int, nargs="+", default=[10, 500, 5000])
    options = parser.parse_args()
    releases = {cost: create_release(None, cost=cost, layout=MODEL.layout) for cost in LIMITS.levels}
    state_machine.create_release = lambda cells, cost, layout: releases[cost]
    gc.disable()
    times_s = {count: measure_frame_time_s(count, max(75, 200_000 // count)) for count in options.device_counts}
    print(json.dumps({"microseconds_per_frame": {count: round(1e6 * time_s, 1) for count, time_s in times_s.items()}}))


if __name__ == "__main__":
    main()
