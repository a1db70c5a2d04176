"""The links between the validators. faults/relay.c carries the datagrams, as the file that both map tells it."""

import mmap
import struct
import subprocess
from collections.abc import Collection
from pathlib import Path

MOST_NODES, SIZES = 64, 2048
LINK = struct.Struct("5i")
KEYS_AT = 4
LINKS_AT = KEYS_AT + 4 * MOST_NODES


class Relay:
    """A node is known by its place, which is one less than the last byte of its address."""

    def __init__(self, program: Path, subnet: str, validators: int) -> None:
        with open(control := program.with_name("links"), "w+b") as file:
            file.truncate(LINKS_AT + LINK.size * MOST_NODES**2 + SIZES)
            self.control = mmap.mmap(file.fileno(), 0)
        self.process = subprocess.Popen([program, control, subnet, str(validators)])

    def give_key(self, place: int, number: int | None) -> None:
        struct.pack_into("i", self.control, KEYS_AT + 4 * place, 0 if number is None else number + 1)

    def set_sieve(self, sizes: Collection[int]) -> None:
        self.control[-SIZES:] = bytes(size in sizes for size in range(SIZES))

    def set_link(self, sender: int, receiver: int, quality: tuple[float, ...], has_sieve: bool) -> None:
        """`quality` is the least and the most delay in seconds, and the shares that are lost and repeated."""
        at = LINKS_AT + LINK.size * (sender * MOST_NODES + receiver)
        self.control[at : at + LINK.size] = LINK.pack(*(round(1000 * each) for each in quality), has_sieve)

    def take_lateness(self) -> float:
        """The most seconds by which it has sent a datagram late, since the last call."""
        (late_ms,), self.control[:4] = struct.unpack_from("i", self.control), bytes(4)
        return late_ms / 1000

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
