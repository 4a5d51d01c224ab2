"""The mosec process. Only it imports mosec, because that import parses `sys.argv` and exits on `--help`."""

import mosec

from edge_load.head_service import HeadService
from edge_load.mosec_server import DEVICE_STRUCT


def run_server(max_batch_size: int, max_wait_ms: int) -> None:
    server = mosec.Server()
    server.append_worker(HeadWorker, max_batch_size=max_batch_size, max_wait_time=max_wait_ms)
    server.run()


class HeadWorker(mosec.Worker):
    def __init__(self) -> None:
        super().__init__()
        self._service = HeadService()

    def deserialize(self, data: bytes) -> bytes:
        return data

    def serialize(self, data: bytes) -> bytes:
        return data

    def forward(self, data: list[bytes]) -> list[bytes]:
        session_ids = [DEVICE_STRUCT.unpack_from(item)[0] for item in data]
        return self._service.answer_releases(session_ids, [item[DEVICE_STRUCT.size :] for item in data])
