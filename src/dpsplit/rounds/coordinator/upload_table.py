"""The leader's table of the open round's uploads. No I/O."""

from collections.abc import Collection, Iterable

from dpsplit.common.errors import ConflictError
from dpsplit.protocol.round_messages import StoredUpload, UploadHeader


class UploadTable:
    """Which edge holds which upload, which uploads are valid, and which are in the sum. A device is summed once."""

    def __init__(self) -> None:
        self.valid_headers: dict[str, UploadHeader] = {}
        self.summed_ids: set[str] = set()
        self._rejected_ids: set[str] = set()
        self._unverified_uploads: dict[UploadHeader, StoredUpload] = {}
        self._headers_by_edge: dict[str, dict[str, UploadHeader]] = {}

    def add_uploads(self, edge_name: str, uploads: Iterable[StoredUpload], rejected_ids: Iterable[str] = ()) -> None:
        stored_headers = self._headers_by_edge.setdefault(edge_name, {})
        for upload in uploads:
            stored_headers[upload.header.device_id] = upload.header
            if upload.header.device_id not in self.valid_headers:
                self._unverified_uploads[upload.header] = upload
        self._rejected_ids.update(rejected_ids)

    def remove_edge(self, edge_name: str) -> None:
        """Forget what an edge holds. Uploads that it has already summed stay in the sum."""
        self._headers_by_edge.pop(edge_name, None)

    def list_unverified_uploads(self) -> list[StoredUpload]:
        return list(self._unverified_uploads.values())

    def record_verdict(self, header: UploadHeader, *, is_valid: bool) -> None:
        self._unverified_uploads.pop(header, None)
        if is_valid:
            self.valid_headers.setdefault(header.device_id, header)
        else:
            self._rejected_ids.add(header.device_id)

    def list_rejected_ids(self) -> tuple[str, ...]:
        """Return the devices that sent an invalid upload and no valid one."""
        return tuple(sorted(self._rejected_ids.difference(self.valid_headers)))

    def assign_uploads(self) -> dict[str, list[str]]:
        """Return, by edge, disjoint lists that cover every valid upload that an edge holds and the sum lacks."""
        pending_headers = {
            device_id: header for device_id, header in self.valid_headers.items() if device_id not in self.summed_ids
        }
        assignments = {}
        for edge_name, stored_headers in self._headers_by_edge.items():
            device_ids = [key for key, header in stored_headers.items() if pending_headers.get(key) == header]
            for device_id in device_ids:
                del pending_headers[device_id]
            if device_ids:
                assignments[edge_name] = device_ids
        return assignments

    def record_sum(self, device_ids: Collection[str]) -> None:
        if not self.summed_ids.isdisjoint(device_ids):
            raise ConflictError(f"the sum already holds devices {sorted(self.summed_ids.intersection(device_ids))}")
        self.summed_ids.update(device_ids)

    def list_summed_headers(self) -> list[UploadHeader]:
        return [self.valid_headers[device_id] for device_id in sorted(self.summed_ids)]
