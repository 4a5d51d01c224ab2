import io

import pytest
from PIL import Image

from dpsplit.protocol.datagrams import REQUEST_STRUCT, Kind, RequestHeader
from dpsplit.protocol.identity import Role
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.tools.simulation.checker.summary import Summary
from dpsplit.tools.simulation.checker.traffic import check_canaries
from dpsplit.tools.simulation.history_events import EventLog
from dpsplit.tools.simulation.recorder import Recorder
from tests.support.detection import DetectionCluster


def encode_corner(pixels):
    buffer = io.BytesIO()
    Image.fromarray(pixels[:2, :64]).save(buffer, "PNG")
    return buffer.getvalue()


@pytest.mark.parametrize("encode", [lambda pixels: pixels[0].tobytes(), encode_corner], ids=["raw", "png"])
async def test_real_device_that_sends_pixels_is_caught_by_the_canary_scan(tmp_path, encode):
    pixels = render_clip(SceneSettings(seed=3, frame_count=1, has_canary=True)).frames[0]

    def find_violations():
        summary = Summary()
        check_canaries(EventLog(tmp_path / "device/camera/000000.events"), "camera", summary)
        return summary.violations

    async with DetectionCluster(tmp_path / "cluster").run_servers() as cluster:
        runtime, recorder = await cluster.enroll_device(), Recorder(tmp_path, Role.DEVICE, "camera")
        runtime.network = recorder.wrap_network(runtime.network)
        runtime.on_event = recorder.record_event
        async with cluster.run_device(runtime) as running:
            await running.device.wait_until_online()
            while (await running.detect_frame(pixels=pixels)).source != "offloaded":
                pass
            assert find_violations() == {}
            await running.device.wait_until_online()
            header = REQUEST_STRUCT.pack(*RequestHeader(Kind.HEARTBEAT, 0))
            running.device.driver._link._primary.channel.send_message(header + encode(pixels))
    assert list(find_violations()) == ["P1"]
