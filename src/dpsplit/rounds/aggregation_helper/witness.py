"""The helper's last answer, in a memory-backed file that outlasts its process and that no copy of a disk holds."""

import contextlib
import hmac
import logging
import secrets
from pathlib import Path

from msgspec import Struct

from dpsplit.common.errors import ConflictError, InvalidInputError, UnavailableError
from dpsplit.common.files import open_file_atomically, read_small_file
from dpsplit.protocol.codec import decode_message, encode_message

MEMORY_DIRECTORY = Path("/dev/shm")
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")

_logger = logging.getLogger(__name__)


class _State(Struct, frozen=True):
    epoch: bytes
    round_number: int = 0
    manifest_digest: bytes = b""


class AnswerWitness:
    """A new file has a new random `epoch`. The store may then lack answers to the rounds of earlier epochs."""

    def __init__(self, role_key: bytes) -> None:
        # Other users of the directory cannot predict this name.
        name = hmac.digest(role_key, b"dpsplit/2/witness/" + _BOOT_ID_PATH.read_bytes(), "sha256").hex()
        self._path = MEMORY_DIRECTORY / f"dpsplit-helper-{name[:32]}"
        self._state = _State(secrets.token_bytes(16))
        try:
            with open_file_atomically(self._path) as file:
                self._load_state()
                file.write(encode_message(self._state))
        except OSError as error:
            _logger.warning("each restart of this helper aborts the open round: %s", error)

    @property
    def epoch(self) -> bytes:
        return self._state.epoch

    def check_epoch(self, round_number: int, epoch: bytes) -> None:
        if epoch != self.epoch:
            raise ConflictError(
                f"round {round_number} may have been answered: it was opened before the helper's machine last started"
                if epoch
                else f"round {round_number} names no helper_epoch; upgrade dpsplit on the coordinators"
            )

    def record_answer(self, round_number: int, epoch: bytes, manifest_digest: bytes) -> None:
        """Raise ConflictError if another manifest of this round, or a later round, may have been answered."""
        answer = _State(epoch, round_number, manifest_digest)
        try:
            with open_file_atomically(self._path) as file:  # Its lock excludes other processes with this key.
                self._load_state()
                self._advance_state(answer)
                file.write(encode_message(answer))
        except OSError as error:
            if self._path.exists():
                raise UnavailableError(f"cannot record the answer of round {round_number}: {error}") from error
            self._advance_state(answer)

    def _advance_state(self, answer: _State) -> None:
        self.check_epoch(answer.round_number, answer.epoch)
        if answer != self._state and answer.round_number <= self._state.round_number:
            raise ConflictError(
                f"this manifest of round {answer.round_number} is refused: "
                f"round {self._state.round_number} has been answered"
            )
        self._state = answer

    def _load_state(self) -> None:
        with contextlib.suppress(FileNotFoundError, ValueError, InvalidInputError):
            self._state = decode_message(read_small_file(self._path), _State)
