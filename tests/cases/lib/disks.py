"""A cluster in namespaces of its own, disks that fail on request, and a client that checks every answer.

Run a scenario as root, as `/usr/bin/python3 SCRIPT BINARY`. It needs libonecopy.so beside the binary, cc and libfuse3-dev.
Blocks are found in the files by their contents, so nothing here knows the store's layout or how it does its I/O.
"""

import ctypes
import hashlib
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NoReturn, Self

BINARY = Path(sys.argv[1]).resolve()
BLOCK, SECTOR, PAGE = 8192, 512, 4096
MARK = b"dIsKmArK"  # as in faultfs.c
UNCACHED = 2
WRONG = ("old", "zeros", "foreign")


def verdict(holds: object, figure: str) -> NoReturn:
    print(figure)
    sys.exit(0 if holds else 1)


def wait_for(condition: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def stamp(block: int, generation: int) -> bytes:
    return MARK + struct.pack("<QQ", block, generation)


def contents(block: int, generation: int) -> bytes:
    """Every sector starts with the stamp."""
    head = stamp(block, generation)
    return (head + hashlib.shake_128(head).digest(SECTOR - len(head))) * (BLOCK // SECTOR)


def files(directory: Path) -> list[Path]:
    return sorted(path for path in directory.rglob("*") if path.is_file())


def overwrite(path: Path, at: int, data: bytes) -> None:
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, at)
        os.fsync(file.fileno())


def flip(path: Path, at: int) -> None:
    with path.open("rb", buffering=0) as file:
        overwrite(path, at, bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]))


def places(directory: Path) -> dict[tuple[int, int], list[tuple[Path, int]]]:
    """Where each generation of each block starts, freed copies included."""
    found: dict[tuple[int, int], list[tuple[Path, int]]] = {}
    for path in files(directory):
        data, at = path.read_bytes(), 0
        while (at := data.find(MARK, at)) >= 0:
            found.setdefault(struct.unpack_from("<QQ", data, at + len(MARK)), []).append((path, at))
            at += BLOCK - SECTOR + 1
    return found


def bookkeeping(path: Path) -> list[int]:
    """The offsets of the file's pages that are neither blank nor part of a block."""
    data = path.read_bytes()
    pages = ((at, data[at : at + PAGE]) for at in range(0, len(data), PAGE))
    return [at for at, page in pages if page.strip(b"\0") and MARK not in page]


class Disk:
    """A data directory behind faultfs, which explains the rules."""

    def __init__(self, mount: Path, backing: Path) -> None:
        self.mount, self.backing = mount, backing

    def fail(
        self,
        call: str,
        effect: str,
        *,
        file: str = "*",
        span: range = range(1 << 62),
        times: int = -1,
        one_in: int = 1,
        marked: bool = False,
    ) -> None:
        rule = f"{call} {effect} {file} {span.start} {span.stop} {times} {one_in} {int(marked)}"
        os.setxattr(self.mount, "user.fault", rule.encode())

    def struck(self) -> int:
        return int(os.getxattr(self.mount, "user.fault"))

    def heal(self) -> int:
        """Returns how often the fault struck."""
        struck = self.struck()
        os.setxattr(self.mount, "user.fault", b"")
        return struck


class Cluster:
    """Processes are named like their directories, as `server-0`. Those in `faulty` get a `Disk`."""

    def __init__(self, servers: int = 2, faulty: Iterable[str] = (), limit_s: int = 170, **settings: str) -> None:
        if "DISKS_INSIDE" not in os.environ:
            os.execvpe("unshare", ["unshare", "-mn", sys.executable, *sys.argv], os.environ | {"DISKS_INSIDE": "1"})
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        for number in (signal.SIGTERM, signal.SIGALRM):
            signal.signal(number, lambda *_: verdict(False, "stopped, or out of time"))
        signal.alarm(limit_s)
        self.servers = [f"server-{k}" for k in range(servers)]
        self.coordinators = [f"coordinator-{k}" for k in range(3)]
        self.faulty, self.settings = list(faulty), {"poll": "0s"} | settings
        self.dir = Path(tempfile.mkdtemp(prefix="disks-", dir=os.environ.get("TMPDIR", "/var/tmp")))
        self.file = self.dir / "cluster.toml"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.daemons: list[subprocess.Popen[bytes]] = []
        self.disks: dict[str, Disk] = {}

    def __enter__(self) -> Self:
        try:
            hosts = [f"127.0.0.1:{7400 + k}=d{k}" for k in range(len(self.servers))]
            self.run("init", *hosts, "--ram", "8MiB", "--coordinators", "127.0.0.1:7300,127.0.0.1:7301,127.0.0.1:7302")
            text = re.sub(r"(?m)^metrics = .*\n", "", self.file.read_text())
            for key, value in self.settings.items():
                text = f'{key} = "{value}"\n' + re.sub(rf"(?m)^{key} = .*\n", "", text)
            self.file.write_text(text)
            for name in self.faulty:
                self.mount(name)
            self.start(*self.coordinators, *self.servers)
            if not self.settle():
                raise RuntimeError("set-up failed: the cluster did not form")
            self.run("volume", "create", "v", "--size", "1GiB")
            self.run("volume", "victim-cache", "v", "off")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        children = [*self.processes.values(), *self.daemons]
        for child in children:
            child.kill()
        for child in children:
            child.wait()
        for disk in self.disks.values():
            subprocess.run(["umount", "--lazy", disk.mount], check=False)
        shutil.rmtree(self.dir, ignore_errors=True)

    def mount(self, name: str) -> None:
        program, disk = self.dir / "faultfs", Disk(self.dir / name, self.dir / f"{name}.backing")
        if not program.exists():
            flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True).split()
            subprocess.run(["cc", Path(__file__).with_name("faultfs.c"), "-o", program, *flags], check=True)
        disk.mount.mkdir(0o700)
        disk.backing.mkdir(0o700)
        self.daemons.append(subprocess.Popen([program, disk.backing, disk.mount]))
        if not wait_for(disk.mount.is_mount, 10):
            raise RuntimeError("set-up failed: faultfs did not mount")
        self.disks[name] = disk

    def data(self, name: str) -> Path:
        """Where the process's files can be edited behind its back."""
        return self.disks[name].backing if name in self.disks else self.dir / name

    def run(self, *words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        done = subprocess.run(
            [BINARY, *map(str, words), "--cluster", self.file], capture_output=True, text=True, check=False
        )
        if check and done.returncode:
            raise RuntimeError(f"set-up failed: {words}: {done.stderr}")
        return done

    def ask(self, *words: object) -> dict[str, Any]:
        return dict(json.loads(self.run(*words, "--json", check=False).stdout or "{}"))

    def start(self, *names: str) -> None:
        for name in names:
            role, number = name.split("-")
            with (self.dir / f"{name}.log").open("a") as log:
                command = [
                    str(BINARY),
                    role,
                    "--id",
                    number,
                    "--data",
                    str(self.dir / name),
                    "--cluster",
                    str(self.file),
                ]
                self.processes[name] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=os.environ | {"NO_COLOR": "1"}
                )

    def stop(self, *names: str, how: int = signal.SIGKILL) -> None:
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            self.processes[name].wait()

    def wipe(self, name: str) -> None:
        for path in self.data(name).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def runs(self, name: str) -> bool:
        return self.processes[name].poll() is None

    def log(self, name: str) -> str:
        return (self.dir / f"{name}.log").read_text().replace(f"{self.dir}/", "")

    def last_words(self, name: str) -> str:
        return self.log(name).strip().rpartition("\n")[2]

    def settle(self, seconds: float = 30) -> bool:
        return wait_for(lambda: self.ask("status").get("settled"), seconds)

    def warnings(self) -> list[str]:
        return sorted({warning["code"] for warning in self.ask("status").get("warnings", [])})

    def health(self) -> str:
        return f"{self.ask('status').get('verdict')} {self.warnings()}"

    def leader(self) -> str:
        return next(f"coordinator-{it['id']}" for it in self.ask("status")["coordinators"] if it["state"] == "leader")


class Options(ctypes.Structure):
    _fields_ = [("cache_bytes", ctypes.c_uint64), ("timeout_ms", ctypes.c_uint32), ("label", ctypes.c_char_p)]


class WriteOptions(ctypes.Structure):
    _fields_ = [("placement", ctypes.c_uint32), ("conditional", ctypes.c_bool), ("version", ctypes.c_uint64)]


class Client:
    """A node that caches nothing, so every read goes to a disk. It remembers what each block may hold."""

    def __init__(
        self, cluster: Cluster, blocks: int = 2048, timeout_s: int = 8, make: Callable[[int, int], bytes] = contents
    ) -> None:
        self.library = ctypes.CDLL(str(BINARY.with_name("libonecopy.so")))
        self.library.onecopy_page_bytes.restype = ctypes.c_void_p
        self.cluster, self.blocks, self.timeout_s, self.make = cluster, blocks, timeout_s, make
        self.node, self.volume = ctypes.c_void_p(), ctypes.c_void_p()
        self.tried, self.acknowledged = [0] * blocks, [0] * blocks
        self.longest_wait = 0.0
        self.connect()
        if self.each(self.write)["written"] != blocks:
            raise RuntimeError("set-up failed: the volume could not be filled")

    def connect(self) -> None:
        """Becomes a new node, which has seen nothing."""
        self.library.onecopy_volume_free(self.volume)
        self.library.onecopy_client_free(self.node)
        options = Options(1 << 20, self.timeout_s * 1000, b"disks")
        if self.library.onecopy_connect(
            bytes(self.cluster.file), ctypes.byref(options), ctypes.byref(self.node)
        ) or self.library.onecopy_volume_open(self.node, b"v", ctypes.byref(self.volume)):
            raise RuntimeError("cannot open the volume")

    def call(self, name: str, block: int, *arguments: object) -> bool:
        began = time.monotonic()
        status = getattr(self.library, name)(self.volume, ctypes.c_uint64(block), *arguments, None)
        self.longest_wait = max(self.longest_wait, time.monotonic() - began)
        return not status

    def write(self, block: int) -> str:
        self.tried[block] += 1
        if not self.call(
            "onecopy_write", block, self.make(block, self.tried[block]), ctypes.byref(WriteOptions(UNCACHED))
        ):
            return "write failed"
        self.acknowledged[block] = self.tried[block]
        return "written"

    def read(self, block: int) -> str:
        page = ctypes.c_void_p()
        if not self.call("onecopy_scan", block, ctypes.byref(page)):
            return "read failed"
        data = ctypes.string_at(self.library.onecopy_page_bytes(page), BLOCK)
        self.library.onecopy_page_release(page)
        if any(data == self.make(block, it) for it in range(self.acknowledged[block], self.tried[block] + 1)):
            return "right"
        if any(data == self.make(block, it) for it in range(self.acknowledged[block])):
            return "old"
        return "foreign" if any(data) else "zeros"

    def each(
        self, action: Callable[[int], str], blocks: Iterable[int] | None = None, seconds: float = 20
    ) -> Counter[str]:
        deadline = time.monotonic() + seconds
        with ThreadPoolExecutor(32) as pool:
            return Counter(
                pool.map(
                    lambda block: action(block) if time.monotonic() < deadline else "not reached",
                    range(self.blocks) if blocks is None else blocks,
                )
            )

    def check(self, blocks: Iterable[int] | None = None, seconds: float = 20) -> Counter[str]:
        return self.each(self.read, blocks, seconds)

    @contextmanager
    def load(self, writes: float = 0.3, threads: int = 8) -> Iterator[Counter[str]]:
        """Reads and writes at random. The tally is filled in at the end."""

        def work(share: int) -> Counter[str]:
            seen: Counter[str] = Counter()
            while not done.wait(0.005):
                seen[
                    (self.write if random.random() < writes else self.read)(
                        random.randrange(share, self.blocks, threads)
                    )
                ] += 1
            return seen

        tally: Counter[str] = Counter()
        done, self.longest_wait = threading.Event(), 0.0
        with ThreadPoolExecutor(threads) as pool:
            parts = pool.map(work, range(threads))
            try:
                yield tally
            finally:
                done.set()
            tally.update(sum(parts, Counter()))

    def rot(self, name: str, blocks: Iterable[int]) -> list[int]:
        """Flips a bit in each stored copy of these blocks on one server. Returns those that it had."""
        found = places(self.cluster.data(name))
        damaged = [block for block in blocks if (block, self.acknowledged[block]) in found]
        for block in damaged:
            for path, at in found[block, self.acknowledged[block]]:
                flip(path, at + 100)
        return damaged


def failures(tally: Counter[str]) -> int:
    """Every call that did not end well."""
    return tally.total() - tally["right"] - tally["written"]


def wrong(tally: Counter[str]) -> int:
    return sum(tally[kind] for kind in WRONG)
