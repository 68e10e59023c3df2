"""The episode in which one NBD connection has several long requests in flight, which a gateway gives to its threads."""

import socket
import struct
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO

from cluster import Broken
from stage import BLOCK, EPISODES, Stage, episode

GATEWAY = "n12"
RANGES, BLOCKS = 6, 20  # of a range, which is long enough for a thread, and lies in two stripes
READ, WRITE = 0, 1


def content(number: int, generation: int) -> list[bytes]:
    blocks = range(number * BLOCKS, (number + 1) * BLOCKS)
    return [struct.pack("<II", block * bool(generation), generation) * (BLOCK // 8) for block in blocks]


class Connection:
    """To a new gateway. Each range has one request in flight at most, so its number serves as the handle."""

    def __init__(self, stage: Stage, path: Path) -> None:
        path.unlink(missing_ok=True)
        stage.cluster.spawn(GATEWAY, stage.cluster.binary, "nbd", "disk", "--shared", "--socket", path)
        self.socket = socket.socket(socket.AF_UNIX)
        stage.cluster.until("served over NBD", lambda _: not self.socket.connect_ex(str(path)), promise="N1")
        self.socket.settimeout(60)
        self.replies: BinaryIO = self.socket.makefile("rb")
        self.replies.read(18)
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 4) + b"disk")
        self.replies.read(10)
        self.commands: dict[int, int] = {}

    def send(self, command: int, number: int, blocks: list[bytes] = []) -> None:
        self.commands[number], size = command, BLOCKS * BLOCK
        header = struct.pack(">IHHQQI", 0x25609513, 0, command, number, number * size, size)
        self.socket.sendall(header + b"".join(blocks))

    def receive(self) -> tuple[int, list[bytes]]:
        _, error, number = struct.unpack(">IIQ", self.replies.read(16))
        if error:
            raise Broken(f"N1: a request for range {number} failed with {error}")
        is_read = self.commands.pop(number) == READ
        return number, [self.replies.read(BLOCK) for _ in range(BLOCKS * is_read)]

    def read(self, number: int) -> list[bytes]:
        self.send(READ, number)
        return self.receive()[1]


def write_and_read_back(stage: Stage, link: Connection, sent: list[int], is_over: Callable[[], bool]) -> None:
    """Returns with requests in flight."""
    for number in range(RANGES):
        link.send(READ, number)
    while not is_over():
        number, blocks = link.receive()
        stage.counts["long NBD requests"] += 1
        if not blocks:
            link.send(READ, number)
            continue
        if blocks != content(number, sent[number]):
            raise Broken(f"N1: range {number} after write {sent[number]}: {[block[:8].hex() for block in blocks]}")
        sent[number] += 1
        link.send(WRITE, number, content(number, sent[number]))


@episode(4, "")
def long_nbd_requests(stage: Stage) -> None:
    """Another episode plays meanwhile. Then the gateway is killed, and the next one must read what is final."""
    cluster, sent, over = stage.cluster, [0] * RANGES, threading.Event()
    stage.insist("volume", "create", "disk", "--size", RANGES * BLOCKS * BLOCK, done="exists")
    # A killed gateway's note keeps a later volume of this name off its socket.
    path = stage.home / f"{int(time.monotonic())}.sock"
    link = Connection(stage, path)
    with ThreadPoolExecutor(1) as pool:
        task = pool.submit(write_and_read_back, stage, link, sent, over.is_set)
        try:
            time.sleep(1)
            EPISODES[stage.one_of("kill", "freeze", "cut", "half_done", "with_the_leader", "empty_disk")].play(stage)
        finally:
            over.set()
        task.result()
    cluster.stop(GATEWAY)
    unanswered = [number for number, command in link.commands.items() if command == WRITE]
    stage.counts["long writes of killed gateways"] += len(unanswered)
    link = Connection(stage, path)
    first = [link.read(number) for number in range(RANGES)]
    for number, blocks in enumerate(first):
        old, new = content(number, sent[number] - (number in unanswered)), content(number, sent[number])
        if any(block not in allowed for block, *allowed in zip(blocks, old, new)):
            stage.fail("N1", f"range {number} after write {sent[number]}: {[block[:8].hex() for block in blocks]}")
    time.sleep(2)
    if [link.read(number) for number in range(RANGES)] != first:
        stage.fail("N3", "a killed gateway's write landed after the next had read its blocks")
    cluster.stop(GATEWAY)
    stage.insist("volume", "delete", "disk", "--yes", done="no volume")
