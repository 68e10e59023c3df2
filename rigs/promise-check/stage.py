"""What episodes act on: a cluster with settings drawn from a seed, its nodes, and the steps that several episodes
share."""

import mmap
import os
import random
import shutil
import signal
import struct
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import NamedTuple, TypeVar

import record
from cluster import HERE, Broken, Cluster, Json, address
from record import Beginning, Call, Episode, Failure, Outage, Snapshot

T = TypeVar("T")
BLOCK, STRIPE_BLOCKS = 8192, 16
NODES = {
    "n1": "pool",
    "n2": "pool",
    "n3": "pool",
    "n4": "pool",
    "n5": "sharer",
    "n6": "owner",
    "n7": "owner",
    "n11": "reader",
}
DOOMED, SWEEPER, VISITOR = "n8", "n9", "n10"
MAGIC = struct.pack("<Q", 0x6B636F6C62747365)  # at byte 8 of each page that node.c writes
LONG = 6.5  # a fault that lasts this long shows whether the cluster goes on by itself within 5 s
RIG_SETTINGS = {"servers", "medium", "pace", "visitor"}  # the others are the cluster file's
LOADS = {  # node.c's storms
    "usual": 0,
    "flat out": 1,
    "hot": 2,
    "hot and flat out": 3,
    "deep queues": 4,
    "idle": 8,
    "usual and the root": 16,
    "only the root": 24,
}


class Kind(NamedTuple):
    play: Callable[["Stage"], None]
    weight: float
    data: tuple[str, ...]
    timing: str
    limit: float


EPISODES: dict[str, Kind] = {}


def episode(weight: float, data: str, timing: str = "", limit: float = 5) -> Callable:
    """Names the promises that a wrong answer in this episode breaks besides P3, and the one that bounds its waits."""

    def register(play: Callable) -> Callable:
        EPISODES[play.__name__] = Kind(play, weight, tuple(data.split()), timing, limit)
        return play

    return register


class Skip(Exception):
    """The episode does not suit this cluster."""


class Stage:
    def __init__(self, binary: Path, home: Path, disk: Path, seed: int) -> None:
        self.seed, self.random, self.home = seed, random.Random(seed), home
        choose = self.random.choice
        self.settings = {
            "servers": choose("233444"),
            "medium": choose(["memory", "disk"]),
            "pace": choose(["4000", "8000", "16000"]),
            "ram": choose(["1MiB", "2MiB", "6MiB"]),
            "poll": choose(["0s", "0s", "20us", "500us"]),
            "resync_rate": choose(["8MiB", "default", "default"]),
            "remirror_after": choose(["3s", "10m", "10m"]),
            "scrub_period": choose(["3s", "7days"]),
            "flash_cache": choose(["0B", "0B", "4MiB"]),
            "disk_latency": choose(["0s", "1ms"]),
            "flash_latency": choose(["0s", "250us", "2ms"]),
            "visitor": choose(["yes", "no"]),
            "fence": choose(["fast", "fast", "fast", "timed"]),
            "sharing": choose(["adaptive"] * 4 + ["move", "borrow", "flash", "ram"]),
            "shards": choose(["default", "default", "default", "32", "32", "1024"]),
            # The servers that are failed then gather for others, or are the second.
            "gather_above": choose(["default", "default", "0"]),
            "gather_group": choose(["2", "4"]),
        }
        self.settings |= dict(pair.split("=") for pair in os.environ.get("SET", "").split(",") if pair)
        data = disk if self.settings["medium"] == "disk" else home
        for_file = {key: it for key, it in self.settings.items() if key not in RIG_SETTINGS and it != "default"}
        self.cluster = Cluster(binary, home, data, int(self.settings["servers"]), for_file, seed)
        self.next = {"s": len(self.cluster.servers), "c": 3, "n": 1, "v": record.FAMILY}
        self.counts: Counter[str] = Counter()
        self.failures: list[Failure] = []
        self.episodes: list[Episode] = []
        self.begun: list[str] = []  # also one that has broken the round off
        self.operator_calls: list[Call] = []
        self.snapshots: list[Snapshot] = []
        self.beginnings: list[Beginning] = []
        self.disturbed: dict[int, int] = {}  # when a command first gave a volume of a family cause to refuse calls
        self.numbers: dict[str, int] = {}  # of the process that runs on each node's host
        self.deaths: dict[int, int] = {}
        self.deleted: dict[int, int] = {}
        self.counters: dict[tuple[int, int], Json] = {}
        self.hit: list[int] = []
        self.what: list[str] = []
        self.errors: list[int] = []
        self.outage: Outage | None = None
        self.target: str | None = None  # the server to choose, where it may be chosen
        self.disk_stalls: list[tuple[int, int]] = []
        self.ending = threading.Event()
        self.program = self.cluster.compile(HERE / "node.c")
        self.cluster.compile(HERE / "delay.c")
        with open(home / "board", "w+b") as file:
            file.truncate(4096)
            self.board = mmap.mmap(file.fileno(), 4096)

    def fail(self, promises: str, text: str) -> None:
        self.cluster.note(f"FAILED {promises}: {text}")
        self.failures.append(Failure(promises.split(), time.monotonic_ns(), text))

    def node(self, name: str, mode: str, **env: object) -> None:
        choose, cluster = self.random.choice, self.cluster
        number = self.numbers[name] = self.number("n")
        own = {
            "read_ahead": choose(["auto", "auto", "fetch", "stage"]),
            "population": choose(["by-load", "ship", "reload"]),
        }
        is_large = mode == "pool" and name in ("n1", DOOMED)
        threads = choose([2, 3]) if mode == "sharer" else choose([24, 40]) if is_large else choose([6, 8, 9, 14])
        env |= {
            "THREADS": threads,
            "CACHE": choose([0, 3, 16, 48, 48, 128, 128, 512, 512]) or 8 * (mode in ("sharer", "owner")),
            "CORES": choose([2, 4, 8, 32]),
            "PACE": int(self.settings["pace"]) * choose([1, 1, 2, 6]) // (1 if mode == "pool" else 6),
        }
        if mode == "reader":
            env |= {"THREADS": 2, "CACHE": 4096}  # it must never evict
        (file := self.home / f"{name}.toml").write_text(cluster.edited(cluster.file, own))
        (self.home / f"{name}.log").open("a").write(f"process {number}\n")
        cluster.spawn(
            name,
            self.program,
            mode,
            number,
            self.seed,
            self.home / f"{number}.calls",
            self.home / "board",
            ONECOPY_CLUSTER=file,
            **env,
        )
        cluster.note(f"start {name} as process {number}, {mode} {env} {own}")

    def says(self, name: str, word: str) -> bool:
        return word in self.cluster.log(name).rpartition(f"process {self.numbers[name]}\n")[2]

    def kill_node_now(self, name: str) -> None:
        self.cluster.stop(name)
        self.deaths[self.numbers[name]] = time.monotonic_ns()
        self.board[4:8] = struct.pack("<I", self.numbers[name])  # the standbys now take its log over

    def sweep(self, mode: str = "sweep", **env: object) -> None:
        """A new node reads every block. With $LAST_VOLUME it leaves out the volumes that change."""
        self.node(SWEEPER, mode, **env)
        if self.cluster.processes[SWEEPER].wait(100) and not env:
            raise Broken(f"P1: the {mode} failed: {self.cluster.log(SWEEPER)[-300:]}")

    def expect_whole(self, promise: str) -> None:
        """Fails unless a new node can read every block of the volumes that never change."""
        if self.cluster.running(SWEEPER):
            self.cluster.processes[SWEEPER].wait(100)
        self.node(SWEEPER, "sweep", LAST_VOLUME=1)
        if self.cluster.processes[SWEEPER].wait(100):
            raise Broken(f"{promise}: a block cannot be read: {self.cluster.run('lost-blocks')[1]}")

    def write_every_shard(self) -> None:
        """Imports a volume with one block in each stripe. With 20 stripes to a shard, none is left out."""
        with open(image := self.home / "stripes", "wb") as file:
            for stripe in range(20 * self.cluster.shards):
                os.pwrite(file.fileno(), b"x" * BLOCK, stripe * STRIPE_BLOCKS * BLOCK)
        self.insist("volume", "import", "stripes", image, "--raw", "--size", f"{image.stat().st_size}B", done="exists")
        image.unlink()

    def hold(self, seconds: float | None = None) -> None:
        """Lets a fault last. In a long one, a new node reads every block meanwhile."""
        seconds = (
            self.random.choice([self.random.uniform(0, 1), self.random.uniform(1, 3), LONG])
            if seconds is None
            else seconds
        )
        self.what.append(f"for {seconds:.1f} s")
        if seconds >= LONG and not self.cluster.running(SWEEPER):
            time.sleep(seconds - 3)
            self.node(SWEEPER, "sweep", LAST_VOLUME=1)
            self.counts["faults that lasted over 5 s"] += 1
            seconds = 3
        time.sleep(seconds)

    def server(self, *but: str) -> str:
        if not (others := [name for name in self.cluster.servers if name not in but]):
            raise Skip
        self.what.append(name := self.target if self.target and self.target in others else self.random.choice(others))
        return name

    def coordinator(self) -> str:
        is_leader = self.one_of("the leader", "any") == "the leader"
        return self.cluster.leader() if is_leader else self.one_of(*self.cluster.coordinators)

    def victim_node(self, names: tuple[str, ...] = ("n1", "n2", "n3", "n4", "n5", "n6")) -> str:
        self.what.append(name := self.random.choice(names))
        self.hit.append(self.numbers[name])
        return name

    def one_of(self, *options: T) -> T:
        self.what.append(str(option := self.random.choice(options)))
        return option

    def load(self, *options: str) -> None:
        """Tells every node to stop resting, to use only the six hottest blocks, to queue thousands of writes for one
        shard, to make no calls, or to read the root."""
        self.board[0] = LOADS[self.one_of(*options) if options[1:] else options[0]]

    def fault(self, how: str, name: str) -> AbstractContextManager:
        cluster = self.cluster
        return (
            cluster.killed(name)
            if how == "kill"
            else cluster.frozen(name)
            if how == "freeze"
            else cluster.killed(name, how=signal.SIGTERM)
            if how == "term"
            else cluster.cut(name, ways={"deaf": "in", "mute": "out"}.get(how, "in out"))
        )

    def slowed(self, coordinator: str) -> AbstractContextManager:
        match self.one_of("distant", "distant", "lossy", "narrow", "positions", "notes", "map-log"):
            case "distant":
                return self.cluster.delayed(coordinator, *self.one_of((100, 100), (300, 300), (700, 0), (0, 700)))
            case "lossy":
                return self.cluster.cut(coordinator, percent=self.one_of(10, 40))
            case "narrow":
                return self.cluster.narrowed(coordinator, "100kbit")
            case thread:
                return self.cluster.thread_frozen(coordinator, thread)

    def hold_outage(self, processes: tuple[int, ...] = (), blocks: tuple[int, ...] = ()) -> None:
        start = time.monotonic_ns()
        time.sleep(self.one_of(1, 3, LONG, 10))  # by the last, nodes have freed their caches
        self.outage = Outage(start, time.monotonic_ns(), processes, blocks)

    def pair_of(self, block: int) -> list[str]:
        where = self.cluster.run("where", "main", block, quiet=True)[1]
        return sorted(f"s{where[role]}" for role in ("primary", "mirror") if where.get(role) is not None)

    def swap_disk(self, name: str) -> None:
        """Gives a stopped process an empty disk or an earlier one, and keeps the one that it had for a later swap."""
        cluster = self.cluster
        cluster.copy_disk(name, "spare")
        if (cluster.data / f"{name}.old").exists() and self.random.random() < 0.7:
            cluster.copy_disk(f"{name}.old", name)
        else:
            cluster.erase(name)
        cluster.copy_disk("spare", f"{name}.old")

    @contextmanager
    def damaged(self, name: str) -> Iterator[None]:
        """Spoils one block in eight, by a flipped bit, zeros or another block's bytes. At the end it waits for the
        repairs."""
        self.cluster.harmed.add(name)
        with open(self.cluster.data / name / "blocks", "r+b", buffering=0) as file:
            other, spoiled = bytes(BLOCK), 0
            for offset in range(0, os.fstat(file.fileno()).st_size, BLOCK):
                if (
                    not self.random.randrange(8)
                    and (page := bytearray(os.pread(file.fileno(), BLOCK, offset)))[8:16] == MAGIC
                ):
                    whole = bytes(page)
                    page[self.random.randrange(BLOCK)] ^= 1 << self.random.randrange(8)
                    os.pwrite(
                        file.fileno(), self.random.choice([bytes(page), bytes(page), bytes(BLOCK), other]), offset
                    )
                    other, spoiled = whole, spoiled + 1
            os.fsync(file.fileno())
        self.cluster.note(f"spoil {spoiled} slots of {name}")
        self.counts["slots spoiled"] += spoiled
        self.errors.append(record.CORRUPT)
        cleared = self.cluster.cleared[name]
        yield
        if name in self.cluster.servers:
            self.sweep(LAST_VOLUME=1)
            self.cluster.until(
                "repaired",
                lambda status: (
                    status.get("settled") and not status["damage"]["rereading"] + status["damage"]["suspect_disks"]
                ),
                promise="G1",
            )
            if self.cluster.cleared[name] == cleared:
                self.cluster.erase(
                    name
                )  # too few reads met the damage for it to read all its blocks, so some may be left
                self.cluster.start(name)

    def insist(self, *words: object, done: str = "\0", interrupt: float = 0, promise: str = "V4") -> Json:
        """Runs a command until it succeeds, or says `done` after an attempt whose outcome is unknown."""
        deadline, attempt = time.monotonic() + 100, 0
        while True:
            interrupted = bool(interrupt) and not attempt
            code, answer, message = self.cluster.run(*words, limit=interrupt if interrupted else 100)
            if code == 0 or (attempt and done in message):
                return answer
            if time.monotonic() > deadline:
                raise Broken(f"{promise}: {words} failed or hung for 100 s: {message}")
            if words[0] == "drain":  # it does not end beside a suspect disk
                self.cluster.clear_suspects(self.cluster.status())
            time.sleep(min(attempt, 2))
            attempt += 1

    def number(self, role: str) -> int:
        with self.cluster.lock:
            self.next[role] += 1
            return self.next[role] - 1

    def newcomer(self, role: str) -> str:
        return f"{role}{self.number(role)}"

    def join(self, *flags: object) -> None:
        new = self.newcomer("s")
        self.insist("add-server", f"{address(new)}={address(new)}", *flags, promise="M1")
        self.cluster.servers.append(new)
        self.cluster.start(new)

    def retire(self, old: str) -> None:
        self.insist("drain", old[1:], "--wait", promise="M1")
        with self.cluster.lock:
            self.cluster.servers.remove(old)
            self.cluster.erase(old)
        shutil.rmtree(self.cluster.data / f"{old}.old", ignore_errors=True)
        self.counts["drained servers erased"] += 1

    @contextmanager
    def struck_meanwhile(self, names: list[str]) -> Iterator[None]:
        def strike(how: str, name: str, delay: float, length: float) -> None:
            time.sleep(delay)
            self.cluster.host(name)
            with self.fault(how, name):
                time.sleep(length)

        with ThreadPoolExecutor(1) as pool:
            how = self.one_of("no fault", "kill", "kill", "freeze", "cut", "deaf", "mute")
            task = how != "no fault" and pool.submit(
                strike,
                how,
                self.one_of(*names),
                self.random.uniform(0, self.random.choice([0.3, 2])),
                self.random.choice([self.random.uniform(0, 3), LONG]),
            )
            yield
            if task:
                task.result()

    def add_coordinators(self, count: int, *flags: object) -> None:
        cluster, names = self.cluster, [self.newcomer("c") for _ in range(count)]
        with ThreadPoolExecutor(1) as pool:
            command = pool.submit(
                self.insist,
                "add-coordinator",
                *map(address, names),
                *flags,
                done="already has a coordinator there",
                interrupt=self.random.choice([0, self.random.uniform(0.01, 0.6)]),
                promise="M6",
            )
            while not command.done() and f'"{address(names[0])}:' not in "".join(
                p.read_text() for p in self.home.glob("cluster.toml.next")
            ):
                time.sleep(0.02)
            for name in names:
                cluster.coordinators.append(name)
                cluster.start(name)
            command.result()

    def stop_for_good(self, *coordinators: str) -> None:
        for name in coordinators:
            self.cluster.coordinators.remove(name)
        self.cluster.stop(*coordinators)

    def total(self, counter: str) -> int:
        return sum(row.get(counter, 0) for row in self.cluster.status()["servers"])

    def audit(self, after_restart: bool = False) -> None:
        """After a crash it exits 1 until the disks have been reread, which is no alarm."""
        code, report, _ = self.cluster.run("audit")
        self.counts.update({"audits": 1, "copies audited": report.get("copies", 0)})
        wrong = {key: report[key] for key in ("duplicates", "stale", "miscounted", "diverged") if report.get(key)}
        damage = report.get("damage", {})
        if wrong:
            promises = {"duplicates": "P4 F2", "stale": "P4 F1", "miscounted": "P4 F2", "diverged": "P1"}
            broken = " ".join(promises[key] for key in wrong) + " C3" + " F4" * after_restart
            self.fail(broken, f"audit: {wrong} {report['findings'][:3]}")
        elif code and report.get("unreachable"):  # a node that has just ended is named for up to 2 s
            self.counts["audits that missed a node"] += 1
        elif after_restart and {key for key, found in damage.items() if found} == {"rereading", "shards"}:
            self.counts["audits during a rereading"] += 1
        elif code:
            self.fail("C3", f"audit: {report}")
