"""Reads and writes the bit fields of NAL units, as strings of 0 and 1."""

import re

_MAX_GOLOMB_PREFIX_BITS = 32


class BitReader:
    """A read past the end raises EOFError."""

    def __init__(self, unit: bytes) -> None:
        self.bits = "".join(f"{byte:08b}" for byte in unit.replace(b"\0\0\3", b"\0\0"))
        self.position = 0

    def read_bits(self, count: int) -> int:
        self.position += count
        if self.position > len(self.bits):
            raise EOFError
        return int(self.bits[self.position - count : self.position] or "0", 2)

    def read_golomb(self) -> int:
        first_one = self.bits.find("1", self.position, self.position + _MAX_GOLOMB_PREFIX_BITS + 1)
        if first_one < 0:
            raise EOFError
        return self.read_bits(2 * (first_one - self.position) + 1) - 1

    def skip_golombs(self, count: int) -> None:
        for _ in range(count):
            self.read_golomb()


def encode_golombs(*values: int) -> str:
    return "".join(f"{value + 1:b}".zfill(2 * (value + 1).bit_length() - 1) for value in values)


def build_unit(bits: str) -> bytes:
    """Take the bits up to the stop bit, and insert emulation prevention bytes."""
    bits += "0" * (-len(bits) % 8)
    return re.sub(b"\0\0(?=[\0-\3])", b"\0\0\3", int(bits, 2).to_bytes(len(bits) // 8))
