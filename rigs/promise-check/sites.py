"""Whole clusters side by side on one loopback, and nodes of the C library that write and read stamped blocks."""

import ctypes
import json
import os
import random
import re
import signal
import struct
import subprocess
import time
from pathlib import Path
from typing import Any, NamedTuple

from cluster import Broken

BLOCK = 8192
TIMEOUT_MS = 120_000
Stamps = list[int]  # one for each block of a volume; 0 is zeros


def page(block: int, stamp: int) -> bytes:
    return struct.pack("<QQ", stamp, block) * (BLOCK // 16) if stamp else bytes(BLOCK)


def stamp_of(block: int, data: bytes) -> int:
    """-1 if no write has given the block these bytes."""
    stamp = int.from_bytes(data[:8], "little")
    return stamp if data == page(block, stamp) else -1


class Done(NamedTuple):
    code: int
    answer: Any
    message: str


class Site:
    def __init__(self, binary: Path, home: Path, number: int, servers: int, settings: dict[str, object]) -> None:
        self.binary, self.name, self.folder = binary, "ABC"[number], home / "ABC"[number]
        self.file = self.folder / "cluster.toml"
        self.processes: dict[tuple[str, int], subprocess.Popen[bytes]] = {}
        self.folder.mkdir()
        hosts = [f"127.0.{number}.{k + 1}:{7000 + 100 * number + k}" for k in range(servers)]
        seats = ",".join(f"127.0.{number}.{k + 1}:{7090 + 100 * number + k}" for k in range(3))
        self.insist("init", *hosts, "--ram", "4MiB", "--coordinators", seats)
        text = re.sub(r"(?m)^metrics\w* = .*\n", "", self.file.read_text())
        for key, value in ({"poll": "0s", "threads": 1} | settings).items():
            text = f"{key} = {json.dumps(value)}\n" + re.sub(rf"(?m)^{key} = .*\n", "", text)
        self.file.write_text(text)
        for role, count in ("coordinator", 3), ("server", servers):
            for k in range(count):
                self.start(role, k)
        self.insist("status", "--wait", "60s")

    def start(self, role: str, k: int) -> None:
        with open(self.folder / f"{role}-{k}.log", "a") as log:
            words = self.words(role, "--id", k, "--data", self.folder / f"{role}-{k}")
            self.processes[role, k] = subprocess.Popen(words, stdout=log, stderr=log)

    def words(self, *words: object) -> list[str]:
        return list(map(str, (self.binary, "--cluster", self.file, *words)))

    def run(self, *words: object, script: tuple[tuple[float, signal.Signals], ...] = ()) -> Done:
        """The command gets each signal of `script`, so many seconds after the one before."""
        pipe = subprocess.PIPE
        command = subprocess.Popen(self.words(*words, "--json"), stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe)
        for seconds, number in (*script, (200, signal.SIGKILL)):
            try:
                command.communicate(timeout=seconds)
            except subprocess.TimeoutExpired:
                command.send_signal(number)
        out, err = command.communicate()
        return Done(command.returncode, json.loads(out) if out and not command.returncode else None, err.decode())

    def run_until_shrunk(self, site: "Site", volume: str, *words: object) -> Done:
        """Runs a command in slices, and kills it as soon as that site's volume has lost blocks."""
        null, largest = subprocess.DEVNULL, 0
        command = subprocess.Popen(self.words(*words), stdin=null, stdout=null, stderr=null)
        while command.poll() is None:
            command.send_signal(signal.SIGSTOP)
            blocks = (site.row(volume) or {}).get("blocks", 0)
            command.send_signal(signal.SIGKILL if blocks < largest else signal.SIGCONT)
            largest = max(largest, blocks)
            time.sleep(0.01)
        return Done(command.returncode, None, "")

    def insist(self, *words: object, done: str = "\0") -> Any:
        """Runs a command until it succeeds, or says `done`."""
        deadline = time.monotonic() + 120
        while (result := self.run(*words)).code and done not in result.message:
            if time.monotonic() > deadline:
                raise Broken(f"V4: at {self.name}, {words} has failed for 120 s: {result.message}")
            time.sleep(0.5)
        return result.answer

    def row(self, volume: str) -> dict[str, Any] | None:
        return next((row for row in self.insist("volume", "list") if row["name"] == volume), None)

    def exported(self, name: str, image: Path) -> Stamps:
        self.insist("volume", "export", name, image, "--raw")
        with open(image, "rb") as file:
            stamps = [stamp_of(block, data) for block, data in enumerate(iter(lambda: file.read(BLOCK), b""))]
        image.unlink()
        return stamps

    def strike(self, dice: random.Random) -> str:
        """One fault, until it has been mended."""
        how = dice.choice(["kill", "kill", "term", "freeze", "freeze", "all", "erase"])
        role = dice.choice(["server", "server", "server", "coordinator"]) if how != "erase" else "server"
        keys = list(self.processes) if how == "all" else [dice.choice([it for it in self.processes if it[0] == role])]
        if ended := [key for key, process in self.processes.items() if process.poll() is not None]:
            raise Broken(f"V4: at {self.name}, {ended} exited by itself")
        for key in keys:
            self.processes[key].send_signal({"freeze": signal.SIGSTOP, "term": signal.SIGTERM}.get(how, signal.SIGKILL))
        time.sleep(seconds := dice.choice([0.1, 1, 3, 8]))
        for key in keys:
            if how == "freeze":
                self.processes[key].send_signal(signal.SIGCONT)
                continue
            self.processes[key].wait()
            if how == "erase":
                subprocess.run(["rm", "-r", self.folder / f"{key[0]}-{key[1]}"], check=True)
            self.start(*key)
        time.sleep(1)
        self.insist("status", "--wait", "60s")
        return f"{how} {keys[0] if how != 'all' else ''} for {seconds} s"


class Node:
    """A node with a cache. Its handles stay open, so that a stale cache shows."""

    def __init__(self, site: Site) -> None:
        self.library = ctypes.CDLL(os.fspath(site.binary.parent / "libonecopy.so"))
        self.library.onecopy_last_error.restype = ctypes.c_char_p
        self.library.onecopy_page_bytes.restype = ctypes.c_void_p
        self.client = ctypes.c_void_p()
        self.handles: dict[str, ctypes.c_void_p] = {}
        options = struct.pack("QI4xQ", 8 << 20, TIMEOUT_MS, 0)
        self.check(self.library.onecopy_connect(bytes(site.file), options, ctypes.byref(self.client)), "connect")

    def check(self, status: int, what: str) -> None:
        if status:
            raise Broken(f"D4: {what}: {self.library.onecopy_last_error().decode()}")

    def handle(self, volume: str) -> ctypes.c_void_p:
        if volume not in self.handles:
            opened = ctypes.c_void_p()
            self.check(self.library.onecopy_volume_open(self.client, volume.encode(), ctypes.byref(opened)), volume)
            self.handles[volume] = opened
        return self.handles[volume]

    def forget(self, volume: str) -> None:
        if handle := self.handles.pop(volume, None):
            self.library.onecopy_volume_free(handle)

    def write(self, volume: str, block: int, stamp: int) -> None:
        status = self.library.onecopy_write(self.handle(volume), ctypes.c_uint64(block), page(block, stamp), None, None)
        self.check(status, f"a write of {volume}:{block}")

    def discard(self, volume: str, first: int, end: int) -> None:
        status = self.library.onecopy_discard(self.handle(volume), ctypes.c_uint64(first), ctypes.c_uint64(end))
        self.check(status, f"a discard of {volume}:{first}..{end}")

    def read(self, volume: str, block: int) -> int:
        held = ctypes.c_void_p()
        status = self.library.onecopy_read(self.handle(volume), ctypes.c_uint64(block), ctypes.byref(held), None)
        self.check(status, f"a read of {volume}:{block}")
        data = ctypes.string_at(self.library.onecopy_page_bytes(held), BLOCK)
        self.library.onecopy_page_release(held)
        return stamp_of(block, data)
