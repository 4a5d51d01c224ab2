"""A device's own copy of its account's spend, which outlasts a store that has lost charges."""

import contextlib
import hmac
from typing import Literal

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import read_small_file, write_file_atomically
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.transport.runtime import Runtime

_FILE_NAME = "{}-spend-1.msgpack"  # the number is the format's version


class SpendRecord:
    """A keyed digest rejects a damaged file, and one of another key or deployment: no spend can be lowered again."""

    def __init__(self, runtime: Runtime, kind: Literal["feature", "training"]) -> None:
        self._credentials = runtime.credentials
        self._path = runtime.data_directory / _FILE_NAME.format(kind)
        self.spend = 0  # the highest that an accountant has reported
        with contextlib.suppress(OSError, ValueError, InvalidInputError):
            spend, digest = decode_message(read_small_file(self._path), tuple[int, bytes])
            if hmac.compare_digest(digest, self._compute_digest(spend)):
                self.spend = spend
        self._saved_spend = self.spend

    def observe_spend(self, spend: int) -> None:
        self.spend = max(self.spend, spend)

    def save_spend(self) -> None:
        if (spend := self.spend) > self._saved_spend:
            write_file_atomically(self._path, encode_message((spend, self._compute_digest(spend))))
            self._saved_spend = spend

    def _compute_digest(self, spend: int) -> bytes:
        credentials = self._credentials
        fields = self._path.name, credentials.trust.deployment_id, credentials.identity.name, spend
        return credentials.compute_keyed_digest(encode_message(fields))
