#!/usr/bin/python3
"""Stores clusters and exports of one build, for `stored_data.rs` to open with every later one.

Usage: make.py BUILD NAME [KIND...], where BUILD is a directory with `onecopy` and `libonecopy.so`.
"""

import contextlib
import ctypes
import itertools
import json
import re
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from ctypes import byref, c_uint32, c_uint64, c_void_p
from pathlib import Path

BLOCK = 8192
FAR = 1 << 32
WRITE = 2
UNCACHED = (c_uint32 * 4)(2)
COORDINATORS = ["coordinator-0", "coordinator-1", "coordinator-2"]


def pattern(block: int, turn: int) -> bytes:
    return (f"<block {block} round {turn}>".encode() * BLOCK)[:BLOCK]


def ending_in_crc(page: bytes) -> bytes:
    crc = 0xFFFFFFFF
    for byte in page[:-4]:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 * (crc & 1))
    return page[:-4] + (crc ^ 0xFFFFFFFF).to_bytes(4, "little")


def until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.1)


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class Cluster:
    """Three coordinators and two servers, whose flash holds less than is written."""

    def __init__(self, build: Path, directory: Path) -> None:
        self.dir, self.file = directory, directory / "cluster.toml"
        self.command = [build / "onecopy", "--cluster", self.file]
        self.library = ctypes.CDLL(str(build / "libonecopy.so"))
        self.processes: dict[str, subprocess.Popen] = {}

    def form(self) -> None:
        up = "up --dir . --servers 2 --ram 1MiB --flash-cache 1MiB"
        self.processes["up"] = subprocess.Popen([self.command[0], *up.split()], cwd=self.dir, stdout=subprocess.DEVNULL)
        self.settle()
        self.stop("up")
        self.start(*COORDINATORS, "server-0", "server-1")
        self.settle()

    def run(self, line: str, check: bool = True) -> bytes:
        done = subprocess.run([*self.command, *line.split()], cwd=self.dir, capture_output=True)
        assert done.returncode == 0 or not check, (line, done.stderr)
        return done.stdout

    def status(self) -> dict:
        return json.loads(self.run("status --json", check=False) or "{}")

    def settle(self) -> None:
        # 0.2.0 gives only the verdict.
        until(lambda: (status := self.status()).get("settled", status.get("verdict") == "healthy"))

    def start(self, *names: str) -> None:
        for name in names:
            role, number = name.split("-")
            line = [*self.command, role, "--id", number, "--data", self.dir / name]
            self.processes[name] = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def stop(self, *names: str, how: Callable[[subprocess.Popen], None] = subprocess.Popen.terminate) -> None:
        for name in names:
            how(self.processes[name])
        for name in names:
            self.processes.pop(name).wait()

    def kill(self, *names: str) -> None:
        self.stop(*names, how=subprocess.Popen.kill)

    @contextlib.contextmanager
    def volume(self, name: str) -> Iterator[c_void_p]:
        client, volume, options = c_void_p(), c_void_p(), (c_uint64 * 2)(0, 10_000)
        assert self.library.onecopy_connect(bytes(self.file), options, byref(client)) == 0
        assert self.library.onecopy_volume_open(client, name.encode(), byref(volume)) == 0
        yield volume
        self.library.onecopy_volume_free(volume)
        self.library.onecopy_client_free(client)

    def write(self, volume: c_void_p, blocks: Iterable[int], turn: int) -> bool:
        write = self.library.onecopy_write
        return all(write(volume, c_uint64(it), pattern(it, turn), UNCACHED, None) == 0 for it in blocks)

    def fill(self, name: str, blocks: range, turn: int) -> None:
        with self.volume(name) as volume:
            assert self.write(volume, blocks, turn)

    def archive(self, name: str, members: list[str]) -> None:
        archive = Path(__file__).resolve().with_name(f"{name}.tar.gz")
        assert not archive.exists(), "keep the old archive, and choose another name"
        subprocess.run(["tar", "-czSf", archive, "--numeric-owner", *members], cwd=self.dir, check=True)

    def hide_credentials(self) -> None:
        self.file.write_text(re.sub(r"(?m)^credentials = .*", 'credentials = "credentials"', self.file.read_text()))

    def store(self, name: str) -> None:
        """Leaves out the credentials, and this machine's path."""
        self.hide_credentials()
        for notes in self.dir.glob("credentials/state"):
            notes.rename(self.dir / "host-notes")
        kept = [it.name for it in self.dir.iterdir() if it.is_dir() and it.name != "credentials"]
        self.archive(name, ["cluster.toml", *sorted(kept), *(it.name for it in self.dir.glob("*.backup"))])


def fill_db(cluster: Cluster) -> None:
    cluster.run("volume create deleted --size 1MiB")
    cluster.run("volume create db --size 64TiB")
    cluster.fill("deleted", range(20), 0)
    cluster.run("volume delete deleted --yes")
    for blocks, turn in [(range(500), 0), (range(400, 450), 1), (range(FAR, FAR + 20), 0)]:
        cluster.fill("db", blocks, turn)
    with cluster.volume("db") as volume:
        assert cluster.library.onecopy_discard(volume, c_uint64(450), c_uint64(500)) == 0


def stopped(cluster: Cluster, name: str) -> None:
    fill_db(cluster)
    cluster.stop(*[it for it in cluster.processes if it.startswith("coordinator")])
    cluster.stop(*cluster.processes)
    cluster.store(name)


def killed(cluster: Cluster, name: str) -> None:
    """In the middle of a write."""
    fill_db(cluster)
    cluster.run("volume create busy --size 8MiB")
    cluster.fill("busy", range(64), 0)
    with cluster.volume("busy") as volume:
        writer = threading.Thread(target=cluster.write, args=(volume, itertools.cycle(range(64)), 1))
        writer.start()
        time.sleep(0.1)
        cluster.kill(*cluster.processes)
        writer.join()
    cluster.store(f"{name}-killed")


def outage(cluster: Cluster, name: str) -> None:
    """Killed with acknowledged writes that no coordinator has witnessed."""
    fill_db(cluster)
    cluster.run("volume create unwitnessed --size 8MiB")
    with cluster.volume("unwitnessed") as volume:
        assert cluster.write(volume, range(0, 1024, 16), 0)
        cluster.kill(*COORDINATORS)
        assert cluster.write(volume, range(0, 1024, 16), 1)
        cluster.kill(*cluster.processes)
    cluster.store(f"{name}-outage")


def degraded(cluster: Cluster, name: str) -> None:
    """Killed with round 1 on server 0 alone. The pages of blocks 4 to 7 end in their own CRC-32C."""
    cluster.run("volume create db --size 1MiB")
    cluster.fill("db", range(8), 0)
    cluster.kill("server-1")
    cluster.fill("db", range(4), 1)
    with cluster.volume("db") as volume:
        for block in range(4, 8):
            page = ending_in_crc(pattern(block, 1))
            assert cluster.library.onecopy_write(volume, c_uint64(block), page, UNCACHED, None) == 0
    cluster.kill(*cluster.processes)
    cluster.store(f"{name}-degraded")


def outrun(cluster: Cluster, name: str) -> None:
    """Stopped with blocks 0 to 31 on server 0 and none on server 1. The map's floors are from before them."""
    cluster.run("volume create db --size 1MiB")
    cluster.stop("server-1")
    with cluster.volume("db") as volume:
        assert cluster.library.onecopy_discard(volume, c_uint64(0), c_uint64(32)) == 0
        cluster.stop(*COORDINATORS)
        assert cluster.write(volume, range(32), 0)
    cluster.stop(*cluster.processes)
    cluster.store(f"{name}-outrun")


def deposed(cluster: Cluster, name: str) -> None:
    """Killed with an order to delete `db` in the log of coordinator 0 alone, as a cut-off leader leaves it."""
    fill_db(cluster)
    cluster.kill("server-0", "server-1")
    logs = {(path := cluster.dir / it / "map.log"): path.read_bytes() for it in COORDINATORS}
    cluster.run("volume delete db --yes", check=False)
    ahead, *behind = logs
    until(lambda: ahead.read_bytes() != logs[ahead])
    cluster.kill(*COORDINATORS)
    for path in behind:
        path.write_bytes(logs[path])
    cluster.store(f"{name}-deposed")


def unsealed(cluster: Cluster, name: str) -> None:
    """Killed as soon as round 1 of blocks 0 to 15 is acknowledged, which 0.4.0 did before the seal."""
    cluster.run("volume create db --size 1MiB")
    cluster.fill("db", range(16), 0)
    with cluster.volume("db") as volume:
        assert cluster.write(volume, [16], 0)
        time.sleep(1)
        queue, completion = c_void_p(), ctypes.create_string_buffer(128)
        assert cluster.library.onecopy_volume_queue(volume, ctypes.c_size_t(16), byref(queue)) == 0
        pages = [ctypes.create_string_buffer(pattern(it, 1), BLOCK) for it in range(16)]
        for block, page in enumerate(pages):
            write = struct.pack("QI4xQPI4xQ", block, WRITE, block, ctypes.addressof(page), UNCACHED[0], 0)
            assert cluster.library.onecopy_queue_submit(queue, write) == 0
        for _ in pages:
            assert cluster.library.onecopy_queue_next(queue, 10**7, completion) == 0 and not any(completion.raw[8:12])
        cluster.kill("server-0", "server-1")
        cluster.library.onecopy_queue_free(queue)
    cluster.kill(*cluster.processes)
    cluster.store(f"{name}-unsealed")


def lose_writes(cluster: Cluster) -> None:
    """Server 0 takes writes alone, and then goes on from an empty disk."""
    cluster.run("volume create lost --size 1MiB")
    cluster.kill("server-1")
    cluster.fill("lost", range(20), 0)
    cluster.kill("server-0")
    shutil.rmtree(cluster.dir / "server-0")
    cluster.start("server-0")
    until(lambda: cluster.status()["servers"][0]["state"] == "behind")
    cluster.run("accept-loss 0 --force --yes")
    cluster.start("server-1")
    cluster.settle()
    cluster.fill("lost", range(10), 1)


def change_volumes(cluster: Cluster) -> None:
    for name in ["resized", "attached", "detached"]:
        cluster.run(f"volume create {name} --size 1MiB")
        cluster.fill(name, range(20), 0)
    for line in ["resize --size 80KiB --yes resized", "resize --size 2MiB resized", "compression resized on"]:
        cluster.run(f"volume {line}")
    cluster.run("volume victim-cache resized off")
    cluster.run("volume ram-limit resized 25%")
    for name in ["attached", "detached"]:
        engine = c_void_p()
        assert cluster.library.onecopy_engine_open(bytes(cluster.file), name.encode(), None, byref(engine)) == 0
        cluster.library.onecopy_engine_free(engine)
    cluster.run("volume detach detached")
    issued = json.loads(cluster.run("credential issue node revoked --volumes db --json"))
    cluster.run(f"credential revoke {issued['serial']}")


def change_members(cluster: Cluster) -> None:
    cluster.run(f"add-server {free_address()}")
    cluster.start("server-2")
    cluster.settle()
    for name in ["server-0", "coordinator-0", "server-1", "coordinator-1", "coordinator-2"]:
        cluster.kill(name)
        cluster.fill("detached", range(20), 0)
        cluster.start(name)
        until(lambda: b"coordinator-down" not in cluster.run("status", check=False))
        cluster.settle()
    cluster.run("drain 2 --wait")
    cluster.settle()


def eventful(end: Callable[[Cluster, str], None]) -> Callable[[Cluster, str], None]:
    """First puts many kinds of command in the coordinators' log."""

    def make(cluster: Cluster, name: str) -> None:
        lose_writes(cluster)
        change_volumes(cluster)
        change_members(cluster)
        end(cluster, name)

    return make


def snapshots(cluster: Cluster, name: str) -> None:
    """Killed with snapshots, clones of clones, a flattened clone and a volume that was rolled back."""
    cluster.run("volume create db --size 1MiB")
    for turn, (blocks, snapshot) in enumerate([(range(40), "first"), (range(10, 30), "gone"), (range(20, 50), "last")]):
        cluster.fill("db", blocks, turn)
        cluster.run(f"snapshot create db@{snapshot}")
    cluster.fill("db", range(15), 3)
    with cluster.volume("db") as volume:
        assert cluster.library.onecopy_discard(volume, c_uint64(45), c_uint64(50)) == 0
    cluster.run("snapshot delete db@gone --yes")
    for parent, clone, blocks, turn in [("db@last", "thin", range(5), 4), ("thin@now", "thinner", range(3, 8), 5)]:
        cluster.run(f"volume clone {parent} {clone}")
        cluster.fill(clone, blocks, turn)
        cluster.run(f"snapshot create {clone}@now")
    cluster.fill("thinner", range(2), 6)
    cluster.run("snapshot rollback thinner@now --yes")
    cluster.run("volume clone db@first flat")
    cluster.run("volume flatten flat")
    cluster.fill("flat", range(5), 7)
    cluster.run("volume export db@first first.backup")
    cluster.kill(*cluster.processes)
    cluster.store(f"{name}-snapshots")


def increments(cluster: Cluster, name: str) -> None:
    """The chain ends as the volume of `exports` does."""
    cluster.run("volume create db --size 512KiB")
    cluster.fill("db", range(5), 0)
    cluster.fill("db", range(5, 20), 1)
    cluster.run("volume export db full")
    cluster.fill("db", range(5, 10), 0)
    with cluster.volume("db") as volume:
        assert cluster.library.onecopy_discard(volume, c_uint64(10), c_uint64(20)) == 0
    cluster.run("volume export db first --since full")
    cluster.run("volume resize db --size 1MiB")
    cluster.fill("db", range(100, 110), 0)
    cluster.run("volume export db second --since first")
    cluster.archive(f"{name}-increments", ["full", "first", "second"])


def exports(cluster: Cluster, name: str) -> None:
    cluster.run("volume create db --size 1MiB")
    cluster.fill("db", range(10), 0)
    cluster.fill("db", range(100, 110), 0)
    cluster.run("volume export db file")
    (cluster.dir / "stream").write_bytes(cluster.run("volume export db -"))
    cluster.archive(f"{name}-exports", ["file", "stream"])


KINDS = {it.__name__: it for it in [stopped, killed, outage, degraded, outrun, deposed, unsealed, exports]}
KINDS |= {it.__name__: it for it in [snapshots, increments]}
KINDS |= {f"eventful-{it.__name__}": eventful(it) for it in [stopped, killed]}


def main(build: str, name: str, *kinds: str) -> None:
    for kind in kinds or ["eventful-stopped", "eventful-killed", "snapshots", "exports", "increments"]:
        with tempfile.TemporaryDirectory() as directory:
            cluster = Cluster(Path(build).resolve(), Path(directory))
            try:
                cluster.form()
                KINDS[kind](cluster, name)
            finally:
                cluster.kill(*cluster.processes)


if __name__ == "__main__":
    main(*sys.argv[1:])
