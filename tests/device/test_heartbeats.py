"""Only a heartbeat's reply names the fleet statement, so a withdrawal reaches a device no sooner than that."""

from dpsplit.protocol.datagrams import Kind
from tests.device.test_state_machine import FPS, World


def test_device_whose_releases_are_all_answered_sends_a_heartbeat_in_any_3_seconds():
    world = World().go_online()
    for _ in range(3):
        request_count = len(world.requests)
        world.run_frames(3 * FPS)
        kinds = [header.kind for _, header, _ in world.requests[request_count:]]
        assert kinds.count(Kind.RELEASE) >= 3 * FPS - 2
        assert 1 <= kinds.count(Kind.HEARTBEAT) <= 3
