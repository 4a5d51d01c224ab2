"""The surroundings of real cameras: an RTSP server, a reader of results and a delayed uplink for each.

One process with real-time priority serves all of them, outside the product. It records when each frame's first byte was
sent and when each result's line was read. Usage: camera_rig.py DIRECTORY STREAM NAME=SUBNET...
"""

import asyncio
import base64
import contextlib
import fcntl
import json
import math
import os
import pickle
import re
import struct
import subprocess
import sys
import time
from pathlib import Path

from walks import FPS, WALK_INTERVAL_S

ONE_WAY_DELAY_S = 0.03
STALL_POLL_INTERVAL_S = 0.002
RTSP_PORT = 8554
RTP_PAYLOAD_BYTES = 1400
TUNSETIFF = 0x400454CA
TUN_WITHOUT_PACKET_INFORMATION = 0x1001


def read_access_units(path):
    access_units = []
    for unit in re.split(b"\x00?\x00\x00\x01", Path(path).read_bytes())[1:]:
        if unit[0] & 31 == 9:
            access_units.append([])
        else:
            access_units[-1].append(unit)
    return access_units


def list_rtp_payloads(units):
    payloads = []
    for unit in units:
        starts = range(1, len(unit), RTP_PAYLOAD_BYTES)
        if len(starts) <= 1:
            payloads.append(unit)
            continue
        for start in starts:
            flags = 0x80 * (start == starts[0]) | 0x40 * (start == starts[-1])
            payloads.append(
                bytes([unit[0] & 0xE0 | 28, flags | unit[0] & 31]) + unit[start : start + RTP_PAYLOAD_BYTES]
            )
    return payloads


def open_tunnel(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_PACKET_INFORMATION))
    return descriptor


class CameraRig:
    def __init__(self, directory, access_units, name, subnet):
        self.name = name
        self.access_units = access_units
        self.record_descriptor = os.open(f"/run/records/rig.{name}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.first_number = int(time.time()) // WALK_INTERVAL_S * WALK_INTERVAL_S * FPS
        self.partial_line = b""
        loop = asyncio.get_running_loop()
        router_end = open_tunnel(f"t{subnet}")
        board_end = open_tunnel("mobile")
        script = (
            f"ip link set mobile netns {name}; ip address add 10.88.{subnet}.1/24 dev t{subnet};"
            f"ip link set t{subnet} up; ip -n {name} address add 10.88.{subnet}.2/24 dev mobile;"
            f"ip -n {name} link set mobile up; ip -n {name} route add 10.88.0.0/16 dev mobile;"
            f"ip link add name c{subnet} type veth peer name video netns {name};"  # the private link to the camera
            f"ip address add 10.89.{subnet}.1/24 dev c{subnet}; ip link set c{subnet} up;"
            f"ip -n {name} address add 10.89.{subnet}.2/24 dev video; ip -n {name} link set video up"
        )
        subprocess.run(["sh", "-ec", script], check=True)
        loop.add_reader(router_end, self.delay_packet, router_end, board_end)
        loop.add_reader(board_end, self.delay_packet, board_end, router_end)
        os.mkfifo(directory / f"{name}.results")
        pipe = os.open(directory / f"{name}.results", os.O_RDWR | os.O_NONBLOCK)
        loop.add_reader(pipe, self.read_results, pipe)

    def append_record(self, time_s, *record):
        os.write(self.record_descriptor, pickle.dumps((time_s, self.name, *record)))

    def delay_packet(self, source, destination):
        asyncio.get_running_loop().call_later(ONE_WAY_DELAY_S, os.write, destination, os.read(source, 2**16))

    def read_results(self, pipe):
        *lines, self.partial_line = (self.partial_line + os.read(pipe, 2**16)).split(b"\n")
        time_s = time.time()
        for line in lines:
            self.append_record(time_s, "line", json.loads(line))

    async def serve_connection(self, reader, writer):
        task = None
        with contextlib.suppress(OSError, EOFError):
            while True:
                request = await reader.readexactly(1)
                if request == b"$":
                    await reader.readexactly(struct.unpack(">BH", await reader.readexactly(3))[1])
                    continue
                request += await reader.readuntil(b"\r\n\r\n")
                writer.write(self.build_response(request))
                if request.startswith(b"PLAY"):
                    task = asyncio.create_task(self.send_frames(writer))
        if task:
            task.cancel()
        writer.close()

    def build_response(self, request):
        headers = [re.search(rb"CSeq: *\d+", request)[0], b"Public: OPTIONS, DESCRIBE, SETUP, PLAY, TEARDOWN"]
        body = b""
        if request.startswith(b"DESCRIBE"):
            sets = b",".join(base64.b64encode(unit) for unit in self.access_units[0] if unit[0] & 31 in (7, 8))
            body = (
                b"v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=camera\r\nc=IN IP4 0.0.0.0\r\nt=0 0\r\nm=video 0 RTP/AVP 96\r\n"
                b"a=rtpmap:96 H264/90000\r\na=fmtp:96 packetization-mode=1;sprop-parameter-sets=%b\r\n"
                b"a=control:track\r\n"
            ) % sets
            headers += [b"Content-Type: application/sdp", b"Content-Length: %d" % len(body)]
        elif request.startswith(b"SETUP"):
            headers += [b"Transport: RTP/AVP/TCP;unicast;interleaved=0-1", b"Session: 1"]
        return b"\r\n".join([b"RTSP/1.0 200 OK", *headers, b"", body])

    async def send_frames(self, writer):
        """Frame `number` is captured at `number / FPS` of Unix time."""
        sequence = 0
        for number in range(math.ceil(time.time() * FPS), self.first_number + len(self.access_units)):
            payloads = list_rtp_payloads(self.access_units[number - self.first_number])
            content = b""
            for index, payload in enumerate(payloads, 1):
                sequence = (sequence + 1) % 2**16
                payload_type = 0x80 * (index == len(payloads)) | 96
                header = struct.pack(">BBHII", 0x80, payload_type, sequence, number * (90_000 // FPS) % 2**32, 1)
                content += struct.pack(">cBH", b"$", 0, len(header + payload)) + header + payload
            await asyncio.sleep(number / FPS - time.time())
            time_s = time.time()
            writer.write(content)
            self.append_record(time_s, "capture", number)


async def record_stalls(rig):
    """A line that is read after a stall of this process may have been written at any time during it."""
    earlier_s = time.time()
    while True:
        await asyncio.sleep(STALL_POLL_INTERVAL_S)
        time_s = time.time()
        if time_s - earlier_s > 2 * STALL_POLL_INTERVAL_S:
            rig.append_record(time_s, "rig_stall", earlier_s)
        earlier_s = time_s


async def run_rigs(directory, stream_path, *assignments):
    access_units = read_access_units(stream_path)
    servers = []
    for assignment in assignments:
        name, subnet = assignment.split("=")
        rig = CameraRig(Path(directory), access_units, name, subnet)
        servers.append(await asyncio.start_server(rig.serve_connection, f"10.89.{subnet}.1", RTSP_PORT))
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(3))
    print("ready", flush=True)
    await asyncio.gather(record_stalls(rig), *(server.serve_forever() for server in servers))


if __name__ == "__main__":
    asyncio.run(run_rigs(*sys.argv[1:]))
