"""What a round records: the calls that node.c logs, and the episodes in which they were made."""

import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

KINDS = [
    "",
    "read",
    "scan",
    "declined update",
    "write",
    "write_if",
    "update",
    "discard",
    "claim",
    "eviction",
    "attachment",
    "detachment",
    "connect",
    "settle",
    "stall",
    "held page",
    "miscount",
    "close",
]
(
    READ,
    SCAN,
    DECLINE,
    WRITE,
    WRITE_IF,
    UPDATE,
    DISCARD,
    CLAIM,
    EVICT,
    ATTACH,
    DETACH,
    CONNECT,
    SETTLE,
    STALL,
    HOLD,
    MISCOUNT,
    CLOSE,
) = range(1, 18)
VIAS = ["pool", "queue", "run", "engine", "buffer", "sweep", "operator"]
POOL, QUEUE, RUN, ENGINE, BUFFER, SWEEP, OPERATOR = range(7)
SOURCES = ["", "own cache", "storage RAM", "a peer", "flash", "read-ahead"]
LOCAL, RAM, PEER, FLASH, AHEAD = range(1, 6)
ABANDONED, SLOW, SHOWN_TORN, PIPELINED, CHANGED, REPEATED = 1, 2, 4, 8, 16, 32
MAIN, COLD, ELASTIC, OWNED, TEMP = range(5)
FAMILY, FAMILY_BLOCKS = 1000, 768  # volumes from this number on are those of family.py
STATUSES = [
    "ok",
    "invalid",
    "unknown volume",
    "out of range",
    "conflict",
    "unavailable",
    "outcome unknown",
    "disk full",
    "corrupt",
    "attached",
    "superseded",
    "queue full",
    "empty",
    "closed",
    "failed",
]
OK, CONFLICT, UNAVAILABLE, OUTCOME_UNKNOWN, DISK_FULL, CORRUPT, REFUSED, PENDING = (
    0,
    4,
    5,
    6,
    7,
    8,
    14,
    255,
)  # C has no status of its own for `Refused`
TORN, NEVER, UPDATED, SECOND, PATIENT = 2**64 - 1, 2**62, 2**31, 10**9, 30_000_000
COLD_BLOCKS = 1024  # only the reader touches those past them
HOT_BLOCKS = range(0, 6 * 83, 83)  # of the main volume
ROOT = 1000  # the block of the main volume that all nodes can be told to read
LAYOUT = struct.Struct("<7Q2I2H7B5x")


class Call(NamedTuple):
    start: int
    sent: int = 0  # when a queue had accepted it
    end: int = 0
    value: int = 0  # written or read; 0 is a block of zeros, and no other value is written twice
    version: int = 0
    expected: int = 0  # what a write_if had read, and at which version, or what an update's last run was shown
    expected_version: int = 0
    client: int = 0  # 256 times the number of the process, and one more for each of its attachments
    timeout: int = PATIENT  # microseconds
    volume: int = 0
    block: int = 0
    thread: int = 0
    kind: int = 0
    via: int = 0
    status: int = 0
    source: int = 0
    flags: int = 0
    runs: int = 0

    def __str__(self) -> str:
        parts = [
            f"{KINDS[self.kind]} of {self.volume}:{self.block} by {self.client >> 8}.{self.client & 255}/{self.thread} ({VIAS[self.via]})",
            f"{self.start / SECOND:.6f}..{self.end / SECOND:.6f}" if self.end else f"{self.start / SECOND:.6f}..",
            STATUSES[self.status]
            if self.status != PENDING
            else "abandoned"
            if self.flags & ABANDONED
            else "unanswered",
            f"value {self.value:x}",
            f"version {self.version}" * (self.status == OK),
            f"from {SOURCES[self.source]}" * bool(self.source),
            f"after {self.expected:x}" * (self.kind in (WRITE_IF, UPDATE)),
            f"at version {self.expected_version}" * (self.kind == WRITE_IF),
            f"in {self.runs} runs" * (self.runs > 1),
            f"timeout {self.timeout} us" * (self.timeout < PATIENT),
        ]
        return f"[{', '.join(filter(None, parts))}]"


class Outage(NamedTuple):
    """A time in which some calls' servers surely had no lease."""

    start: int
    end: int
    processes: tuple[int, ...] = ()  # whose calls, if not everyone's
    blocks: tuple[int, ...] = ()  # of the main volume, if not all blocks
    promise: str = ""  # that bars them, if they have a majority of the coordinators in reach
    command_end: int = 0  # of the command that began at `end` to end it, if it needs one

    def covers(self, c: Call) -> bool:
        return (not self.processes or c.client >> 8 in self.processes) and (
            not self.blocks or c.volume == MAIN and c.block in self.blocks
        )


class Episode(NamedTuple):
    """A fault or an operator's action, until the cluster has settled again."""

    start: int
    end: int
    name: str
    what: str
    data: tuple[str, ...]  # the promises that a wrong answer in it breaks too
    timing: str  # the promise that bounds the waits in it, if any
    limit: float
    excused: tuple[int, ...]  # the processes that it hit
    errors: tuple[
        int, ...
    ] = ()  # the statuses with which a call may fail at once, as a disk is full, damaged or behind
    outage: Outage | None = None


Place = tuple[int, int]  # a volume and a block


class Snapshot(NamedTuple):
    name: str
    start: int  # of its command
    end: int
    pages: dict[Place, tuple[int, int]]  # the value and the checksum of each
    promise: str = ""  # that a flaw breaks, if this is a backup or a replica


class Beginning(NamedTuple):
    """A clone, a rollback or a promotion gives a volume a snapshot's blocks. From then on it is judged as a new volume."""

    life: int  # the number that it then has
    values: dict[int, int]  # by block
    start: int  # until then nothing had been answered from the new blocks
    end: int
    version: int = 0  # of those blocks, if the manual names one
    earlier: int = 0  # the number that it had before, under which the nodes go on recording
    may_repeat: bool = False  # an attempt that failed may have taken effect too


class Failure(NamedTuple):
    promises: list[str]
    time: int
    text: str


def load(path: Path) -> Iterator[Call]:
    with open(path, "rb") as file:
        while (chunk := file.read(LAYOUT.size * 4096)).strip(b"\0"):
            yield from (Call._make(row) for row in LAYOUT.iter_unpack(chunk) if row[0])
