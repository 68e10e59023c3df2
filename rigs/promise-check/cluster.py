"""A cluster in which every process has a network namespace of its own. Needs root, ip, tc, nft and cc."""

import ctypes
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
Json = dict[str, Any]


class Broken(Exception):
    """A promise does not hold, and the round cannot go on. The message starts with the promise's id."""


def isolate() -> tuple[Path, Path]:
    """Runs this script again in namespaces of its own, whose end takes every process, link and file with it.
    Gives a folder in memory, and one on the disk of $TMPDIR."""
    if "CHECK_HOME" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="check-", dir=os.environ.get("TMPDIR", "/var/tmp")) as home:
            signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
            command = ["unshare", "-mnipf", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv]
            sys.exit(subprocess.run(command, env=os.environ | {"CHECK_HOME": home}).returncode)
    memory, disk = Path(os.environ["CHECK_HOME"]) / "memory", Path(os.environ["CHECK_HOME"]) / "disk"
    for place in (memory, disk, Path("/run/netns")):
        place.mkdir(exist_ok=True)
    for place in (memory, Path("/run/netns")):
        sh("mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", place)
    return memory, disk


def sh(*words: object, text: str | None = None) -> None:
    subprocess.run(list(map(str, words)), input=text, text=True, check=True, stdout=subprocess.DEVNULL)


def address(name: str) -> str:
    """Processes are called s0, c0 and n0, for servers, coordinators and nodes. A bare letter is all of its kind."""
    return f"10.99.{'scn'.index(name[0]) + 1}.{int(name[1:]) + 1 if name[1:] else '0/24'}"


class Cluster:
    def __init__(
        self, binary: Path, home: Path, data: Path, servers: int, settings: dict[str, str], seed: int = 0
    ) -> None:
        self.binary, self.home, self.data, self.file = binary.resolve(), home, data, home / "cluster.toml"
        self.env = os.environ | {"ONECOPY_CLUSTER": str(self.file), "NO_COLOR": "1"}
        if data == home:
            self.env["ONECOPY_TRIAL"] = "1"  # only a trial may keep its data in memory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.stopped: set[subprocess.Popen[bytes]] = set()  # on purpose
        self.hosts: set[str] = set()
        self.harmed: set[str] = set()  # the servers whose disks have been given cause to be suspect
        self.cleared: Counter[str] = Counter()
        self.due_warnings = {"disk-errors"}  # this one stays after the repair
        self.rules: list[str] = []
        self.lock, self.random = threading.RLock(), random.Random(seed)
        self.threads = [1, 2, 3, 4] if servers <= 8 else [1]  # a server draws its number anew at each start
        self.servers = [f"s{k}" for k in range(servers)]
        self.coordinators = ["c0", "c1", "c2"]
        sh(
            "ip",
            "-b",
            "-",
            text="link set lo up\nlink add hub address 02:00:00:00:00:01 type bridge\n"
            "addr add 10.99.0.1/16 dev hub\nlink set hub up\n",
        )
        shards = ["--shards", settings["shards"]] if "shards" in settings else []
        coordinators = ",".join(map(address, self.coordinators))
        self.must("init", *map(address, self.servers), "--coordinators", coordinators, *shards)
        self.obeys_faults = b"bad-slot" in self.binary.read_bytes()  # only a debug build does
        self.file.write_text(self.edited(self.file, {"ram": "2MiB", "poll": "0s"} | settings))
        for name in self.coordinators + self.servers:
            self.start(name)
        self.shards: int = self.settle()["shards"]["total"]

    def note(self, text: str) -> None:
        with open(self.home / "events.log", "a") as log:
            print(
                f"{time.monotonic():.3f} {time.strftime('%T', time.gmtime())}.{int(time.time() % 1 * 1000):03} {text}",
                file=log,
            )

    @staticmethod
    def edited(file: Path, settings: dict[str, str]) -> str:
        text = file.read_text()
        for key, value in settings.items():
            line = f"{key} = {value if value.isdigit() else json.dumps(value)}\n"
            text = line + re.sub(rf"(?m)^{key} = .*\n", "", text)  # `init` leaves some defaults out
        return text

    def compile(self, source: Path) -> Path:
        program, folder = self.home / source.stem, self.binary.parent
        if not program.exists():
            sh(
                "cc",
                "-O2",
                "-Wall",
                "-rdynamic",
                source,
                "-o",
                program,
                f"-L{folder}",
                f"-Wl,-rpath,{folder}",
                "-l:libonecopy.so",
                "-lpthread",
            )
        return program

    # ---- Processes

    def host(self, name: str) -> None:
        with self.lock:
            if name not in self.hosts:
                self.hosts.add(name)
                sh(
                    "ip",
                    "-b",
                    "-",
                    text=f"netns add {name}\nlink add {name} type veth peer name eth netns {name}\n"
                    f"link set {name} master hub up\n",
                )
                sh(
                    "ip",
                    "-n",
                    name,
                    "-b",
                    "-",
                    text=f"link set lo up\naddr add {address(name)}/16 dev eth\nlink set eth up\n",
                )

    def spawn(self, name: str, *command: object, **env: object) -> subprocess.Popen[bytes]:
        with self.lock:
            self.host(name)
            own = {key: str(value) for key, value in env.items()} | {"ONECOPY_STATE": str(self.home / f"{name}.state")}
            with open(self.home / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    ["nsenter", f"--net=/run/netns/{name}", *map(str, command)],
                    env=self.env | own,
                    stdout=log,
                    stderr=log,
                )
            return self.processes[name]

    def start(self, name: str) -> None:
        """Starts a server or a coordinator unless it runs. A new coordinator is given the draft of the cluster file."""
        with self.lock:
            if not self.running(name):
                self.check_exits(name)
                draft, text = self.home / "cluster.toml.next", self.file.read_text()
                if name[0] == "c" and f'"{address(name)}:' not in text and draft.exists():
                    text = draft.read_text()
                lanes = f"threads = {self.random.choice(self.threads)}\n" if name[0] == "s" else ""
                (file := self.home / f"{name}.toml").write_text(lanes + text)
                role = "server" if name[0] == "s" else "coordinator"
                self.spawn(name, self.binary, role, "--id", name[1:], "--data", self.data / name, "--cluster", file)
                self.note(f"start {name} {lanes.strip()}")

    def running(self, name: str) -> bool:
        return name in self.processes and self.processes[name].poll() is None

    def carried_lanes(self) -> int:
        """A lane's own thread is parked while another runs it."""
        count = 0
        for name in filter(self.running, self.servers):
            for task in Path(f"/proc/{self.processes[name].pid}/task").iterdir():
                with suppress(OSError):  # it has just ended
                    count += (task / "comm").read_text().startswith("lane") and "futex" in (task / "wchan").read_text()
        return count

    def log(self, name: str) -> str:
        return (self.home / f"{name}.log").read_text(errors="replace")

    def send(self, name: str, number: signal.Signals) -> None:
        if self.running(name):
            self.note(f"{number.name} {name}")
            self.processes[name].send_signal(number)

    def stop(self, *names: str, how: signal.Signals = signal.SIGKILL) -> None:
        self.check_exits(*names)
        stopped = [self.processes[name] for name in names if name in self.processes]
        self.stopped.update(stopped)
        for name in names:
            self.send(name, how)
        for process in stopped:
            try:
                process.wait(40)
            except subprocess.TimeoutExpired:
                raise Broken(f"V3: {names} did not exit within 40 s of {how.name}") from None

    def check_exits(self, *names: str) -> None:
        """A node may end with 0 or 1 when its work is done. Any other end is a failure."""
        for name in names:
            process = self.processes.get(name)
            if (
                process
                and process.poll() not in ((None, 0, 1) if name[0] == "n" else (None,))
                and process not in self.stopped
            ):
                self.stopped.add(process)
                raise Broken(
                    f"{'E6' if name[0] == 'n' else 'V4'}: {name} exited by itself with {process.returncode}: {self.log(name).strip()[-500:]}"
                )

    def erase(self, name: str) -> None:
        with self.lock:
            self.stop(name)
            self.note(f"erase {name}")
            shutil.rmtree(self.data / name, ignore_errors=True)

    def copy_disk(self, source: str, target: str) -> None:
        self.note(f"copy {source} to {target}")
        shutil.rmtree(self.data / target, ignore_errors=True)
        sh("cp", "-a", self.data / source, self.data / target)

    # ---- Faults that last for a `with` block

    @contextmanager
    def killed(self, *names: str, how: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        self.check_exits(*names)
        running = list(filter(self.running, names))
        self.stop(*running, how=how)
        yield
        with self.lock:
            for name in running:
                if name in self.servers + self.coordinators:
                    self.start(name)

    @contextmanager
    def frozen(self, *names: str) -> Iterator[None]:
        for name in names:
            self.send(name, signal.SIGSTOP)
        yield
        for name in names:
            self.send(name, signal.SIGCONT)

    @contextmanager
    def thread_frozen(self, name: str, pattern: str) -> Iterator[None]:
        """Stops one thread of a process, as a debugger does."""
        seize, interrupt, detach, any_child = 0x4206, 0x4207, 17, 0x40000000
        tasks = sorted(Path(f"/proc/{self.processes[name].pid}/task").iterdir())
        names = {}
        for task in tasks:
            with suppress(OSError):  # it has just ended
                names[task] = (task / "comm").read_text().strip()
        task = self.random.choice([task for task in names if re.search(pattern, names[task])] or tasks[:1])
        self.note(f"freeze thread {names.get(task)} of {name}")
        ptrace, thread = ctypes.CDLL(None).ptrace, int(task.name)
        if stopped := not ptrace(seize, thread, None, None) and not ptrace(interrupt, thread, None, None):
            os.waitpid(thread, any_child)
        yield
        self.note(f"thaw that thread of {name}" if stopped else "the thread could not be frozen")
        ptrace(detach, thread, None, None)

    @contextmanager
    def sick_disk(self, name: str, fault: str) -> Iterator[None]:
        """One of the injected faults of docs/testing.md. After a failed sync the server stops, and is started
        again."""
        self.note(f"the disk of {name} gets: {fault}")
        if fault.startswith("fail-reads"):
            self.harmed.add(name)
        if fault == "fail-sync":
            self.stopped.add(self.processes[name])
        (file := self.data / name / "fault").write_text(fault)
        yield
        file.unlink()
        self.note(f"the disk of {name} is well")
        time.sleep(0.1)
        if (
            fault == "fail-sync" or not self.running(name) and "keep failing" in self.log(name)[-200:]
        ):  # it was still starting
            self.stopped.add(self.processes[name])
            self.stop(name)
            self.start(name)

    @contextmanager
    def mounted(self, source: Path, backing: str, name: str, *flags: str) -> Iterator[Path]:
        """Puts a stopped process's directory behind a FUSE file system, and stops the process at the end."""
        program, directory = self.home / source.stem, self.data / name
        if not program.exists():
            fuse = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True).split()
            sh("cc", "-O2", *flags, source, "-o", program, *fuse)
        daemon = subprocess.Popen([program, self.data / backing, directory])
        while not directory.is_mount():
            assert daemon.poll() is None, f"{source.stem} did not mount"
            time.sleep(0.01)
        try:
            yield directory
        finally:
            self.stop(name)
            sh("umount", "--lazy", directory)
            daemon.kill()
            daemon.wait()

    @contextmanager
    def dropped(self, *pairs: tuple[str, str], percent: int = 100, over: int = 0) -> Iterator[None]:
        """Drops packets of `over` so many bytes from the first of each pair to the second. An empty name is everyone.
        Tools reach all."""

        def apply(word: str) -> None:
            self.note(f"{word} {' '.join(f'{a}>{b}' for a, b in pairs)}" + f" {percent}%" * (percent < 100))
            sh(
                "nft",
                "-f",
                "-",
                text="flush ruleset\ntable bridge faults { chain between { type filter hook forward priority 0;\n"
                + "".join(self.rules)
                + "}\n}\n",
            )

        which = f"numgen random mod 100 < {percent} " * (percent < 100) + f"meta length > {over} " * bool(over)
        rules = [
            f"ip saddr {address(a) if a else '10.99.0.0/16'} ip daddr {address(b) if b else '10.99.0.0/16'} {which}drop\n"
            for a, b in pairs
        ]
        with self.lock:
            self.rules += rules
            apply("cut")
        yield
        with self.lock:
            for rule in rules:
                self.rules.remove(rule)
            apply("heal")

    def cut(self, name: str, *others: str, ways: str = "in out", percent: int = 100, over: int = 0) -> Any:
        pairs = [(name, other) for other in others or [""] if "out" in ways] + [
            (other, name) for other in others or [""] if "in" in ways
        ]
        return self.dropped(*pairs, percent=percent, over=over)

    @contextmanager
    def narrowed(self, name: str, rate: str) -> Iterator[None]:
        self.note(f"narrow {name} to {rate}")
        ends = [([], name), (["-n", name], "eth")]
        for space, device in ends:
            sh(
                "tc",
                *space,
                "qdisc",
                "replace",
                "dev",
                device,
                "root",
                "tbf",
                "rate",
                rate,
                "burst",
                "16k",
                "latency",
                "100ms",
            )
        yield
        self.note(f"widen {name}")
        for space, device in ends:
            sh("tc", *space, "qdisc", "del", "dev", device, "root")

    @contextmanager
    def delayed(self, name: str, outward: float, inward: float) -> Iterator[None]:
        """Holds back, by so many milliseconds, all that a process sends and all that it is sent."""
        self.note(f"delay {name} by {outward} ms out and {inward} ms in")
        sh("ip", "-b", "-", text=f"link add a{name} type veth peer name b{name}\nlink set a{name} up\n")
        with subprocess.Popen([self.compile(HERE / "delay.c"), name, f"a{name}", str(outward), str(inward)]) as line:
            try:
                sh("ip", "-b", "-", text=f"link set {name} nomaster\nlink set b{name} master hub up\n")
                yield
            finally:
                line.kill()
        sh("ip", "-b", "-", text=f"link set b{name} nomaster\nlink set {name} master hub\nlink del a{name}\n")
        self.note(f"end the delay of {name}")

    # ---- Commands

    def run(self, *words: object, limit: float = 90, quiet: bool = False, **env: str) -> tuple[int, Json, str]:
        """Gives the exit code, the JSON and the messages of a command, which is killed after `limit` seconds."""
        line = " ".join(map(str, words))
        if not quiet:
            self.note(f"$ {line}")
        with subprocess.Popen(
            [self.binary, *map(str, words), "--json"],
            env=self.env | env,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        ) as command:
            try:
                out, err = command.communicate(timeout=limit)
            except subprocess.TimeoutExpired:
                command.kill()
                out, err = command.communicate()
        answer = json.loads(out) if out.strip() and command.returncode >= 0 else {}
        if not quiet:
            self.note(
                f"  {line} -> {command.returncode} {json.dumps(answer)[: 1500 if command.returncode else 200]} {err.strip()[-400:]!r}"
            )
        return command.returncode, answer, err.strip()

    def must(self, *words: object) -> Json:
        code, answer, message = self.run(*words)
        if code:
            raise Broken(f"V4: {' '.join(map(str, words))}: {message}")
        return answer

    def status(self) -> Json:
        return self.run("status", "--all", quiet=True)[1]

    def leader(self) -> str:
        return next(
            (f"c{row['id']}" for row in self.status().get("coordinators", []) if row["leader"]), self.coordinators[0]
        )

    def clear_suspects(self, status: Json) -> None:
        """Clears each suspect disk once it has been read and its shards have moved, as an operator who has mended it
        would."""
        damage = status.get("damage", {})
        for server in damage.get("suspect_disks", []):
            if f"s{server}" not in self.harmed:
                raise Broken(f"M4: the sound disk of s{server} is suspect")
            if not damage["rereading"] and not status["shards"]["moving"]:
                self.cleared[f"s{server}"] += self.run("clear-suspect", server)[1].get("cleared", False)

    def until(self, what: str, holds: Callable[[Json], object], seconds: float = 60, promise: str = "V4") -> Json:
        deadline, noted = time.monotonic() + seconds, None
        self.check_exits(*self.processes)
        while not holds(status := self.status()):
            self.check_exits(*self.processes)
            self.clear_suspects(status)
            if (causes := [w["cause"] for w in status.get("warnings", [])]) != noted:
                self.note(f"not {what}: {causes}")
                noted = causes
            if time.monotonic() > deadline:
                self.note(f"status {json.dumps(status)}")
                raise Broken(f"{promise}: not {what} after {seconds} s: {causes}")
            time.sleep(0.15)
        self.note(what)
        return status

    def settle(self, seconds: float = 60) -> Json:
        return self.until(
            "settled",
            lambda status: status.get("settled") and {w["code"] for w in status["warnings"]} <= self.due_warnings,
            seconds,
        )

    def settle_for_good(self) -> None:
        """A short fault may cost its server's shards just after its end, and the next would then be a second one."""
        self.settle()
        time.sleep(1.5)
        self.settle()
