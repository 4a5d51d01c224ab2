"""Identifies the board that a device runs on, so that a run after a power cut need not wait for its own lease.

A board with a serial number has a `HardwareLock`. Any other one saves a `BoardRecord` with each grant.
"""

import contextlib
import functools
import socket
import time
import weakref
from pathlib import Path

from msgspec import Struct

from dpsplit.transport.credentials import Credentials

SERIAL_NUMBER_PATHS = (
    Path("/sys/firmware/devicetree/base/serial-number"),
    Path("/sys/devices/soc0/serial_number"),
    Path("/sys/class/dmi/id/product_uuid"),
)
BLOCK_DEVICE_DIRECTORY = Path("/sys/block")
NETWORK_DEVICE_DIRECTORY = Path("/sys/class/net")
_MAX_CLOCK_READ_S = 0.0005
_DISK_IDENTIFIER_PATTERNS = ("*/wwid", "*/serial", "*/device/wwid", "*/device/serial")
_PERMANENT_ADDRESS_TYPE = b"0"  # NET_ADDR_PERM: neither random nor set by software
_CARD_SERIAL_NUMBER_SLICE = slice(18, 28)  # of the hexadecimal CID; it covers the field of both SD and eMMC
_NETWORK_NAMESPACE_PATH = Path("/proc/self/ns/net")
_MAX_SERIAL_NUMBER_BYTES = 256
# Firmware that has no serial number reports one of these, or a few repeated digits.
_PLACEHOLDERS = (
    b"03000200-0400-0500-0006-000700080009",
    b"00020003-0004-0005-0006-000700080009",
    b"123456",
    b"default",
)
_MIN_DISTINCT_CHARACTER_COUNT = 4


class HardwareLock:
    """Two live processes never have one `hardware_id`. It is None without a serial number, or without the lock.

    The lock is an abstract socket's name, which is exclusive within a network namespace, whatever the file systems.
    The identifier includes that namespace, so two containers on one board differ.
    """

    def __init__(self, credentials: Credentials) -> None:
        self.hardware_id: bytes | None = None
        if (serial_number := read_serial_number()) is None:
            return
        lock_socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        weakref.finalize(self, lock_socket.close)
        with contextlib.suppress(OSError):
            lock_socket.bind(b"\0dpsplit/" + credentials.compute_keyed_digest(b"board lock").hex().encode())
            namespace_id = _NETWORK_NAMESPACE_PATH.stat().st_ino
            self.hardware_id = credentials.compute_keyed_digest(b"hardware/%d/%b" % (namespace_id, serial_number))


class BoardRecord(Struct, frozen=True, array_like=True):
    """Distinguishes a later boot of one board from another board with a copy of its files or of its disk.

    No single field suffices: a disk's image has the inodes, and cheap or virtual hardware repeats its identifiers.
    """

    boot_id: bytes
    # The key's inode and change time, and the data directory's inode. No copy of a file has its change time.
    file_ids: tuple[int, int, int]
    disk_ids: frozenset[bytes]
    network_addresses: frozenset[bytes]

    def is_earlier_boot(self, current: "BoardRecord") -> bool:
        """One common identifier of each recorded kind suffices, since a modem or a USB disk can appear late.

        Within one boot, the recorded run may still be alive in another container.
        """
        pairs = (self.disk_ids, current.disk_ids), (self.network_addresses, current.network_addresses)
        has_same_hardware = all(recorded & present for recorded, present in pairs if recorded)
        return self.boot_id != current.boot_id and self.file_ids == current.file_ids and has_same_hardware


def read_board_record(credentials: Credentials, data_directory: Path) -> BoardRecord:
    key_status = credentials.key_path.stat()
    file_ids = key_status.st_ino, key_status.st_ctime_ns, data_directory.stat().st_ino
    hardware_ids = _read_hardware_identifiers(BLOCK_DEVICE_DIRECTORY, NETWORK_DEVICE_DIRECTORY)
    return BoardRecord(credentials.compute_boot_id(), file_ids, *hardware_ids)


@functools.cache
def _read_hardware_identifiers(
    block_directory: Path, network_directory: Path
) -> tuple[frozenset[bytes], frozenset[bytes]]:
    """Return the disks' serial numbers, and the permanent addresses of the interfaces that have a device."""
    disk_paths = [path for pattern in _DISK_IDENTIFIER_PATTERNS for path in block_directory.glob(pattern)]
    address_paths = [
        path.with_name("address")
        for path in network_directory.glob("*/device")
        if _read_attribute(path.with_name("addr_assign_type")) == _PERMANENT_ADDRESS_TYPE
    ]
    disk_ids = frozenset(filter(None, map(_read_attribute, disk_paths)))
    return disk_ids, frozenset(filter(None, map(_read_attribute, address_paths)))


def _read_attribute(path: Path) -> bytes:
    """Return no bytes if the driver does not supply the attribute."""
    with contextlib.suppress(OSError):
        return path.read_bytes().strip()
    return b""


def read_serial_number() -> bytes | None:
    for path in SERIAL_NUMBER_PATHS:
        with contextlib.suppress(OSError), path.open("rb") as file:
            serial_number = file.read(_MAX_SERIAL_NUMBER_BYTES).strip(b"\0 \n").lower()
            is_placeholder = any(placeholder in serial_number for placeholder in _PLACEHOLDERS)
            if len(set(serial_number)) >= _MIN_DISTINCT_CHARACTER_COUNT and not is_placeholder:
                return serial_number
    return _read_card_identifiers()


def _read_card_identifiers() -> bytes | None:
    """Return the CID registers of the board's eMMC and SD cards, which a copy of their image does not include."""
    with contextlib.suppress(OSError):
        identifiers = {path.read_bytes().strip() for path in BLOCK_DEVICE_DIRECTORY.glob("mmcblk*/device/cid")}
        if any(len(set(each[_CARD_SERIAL_NUMBER_SLICE])) >= _MIN_DISTINCT_CHARACTER_COUNT for each in identifiers):
            return b"cid/" + b"/".join(sorted(identifiers))
    return None


def get_suspended_s() -> float:
    """Return for how long this board has been suspended since it booted. The monotonic clock omits that time."""
    while True:
        monotonic_s = time.monotonic()
        boot_time_s = time.clock_gettime(time.CLOCK_BOOTTIME)
        if time.monotonic() - monotonic_s < _MAX_CLOCK_READ_S:  # a preemption between the reads is no suspension
            return boot_time_s - monotonic_s
