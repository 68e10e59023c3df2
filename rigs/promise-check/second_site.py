"""The episode in which a volume in use is replicated to a second cluster, promoted there, and brought back."""

import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import snapshots
from cluster import Broken
from family import Family, Member, values_of
from record import Beginning, Snapshot
from stage import Stage, episode


class SecondSite:
    """It runs on the loopback of the round's own namespace, where the commands run too."""

    def __init__(self, family: Family) -> None:
        self.family, self.stage, self.cluster, self.dice = family, family.stage, family.cluster, family.dice
        self.folder = self.stage.home / "site"
        self.file = self.folder / "cluster.toml"
        self.start()

    def spawn(self, log: str, *words: object, **env: object) -> subprocess.Popen[bytes]:
        own = {key: str(value) for key, value in env.items()} | {"ONECOPY_TRIAL": "1"}
        with open(self.stage.home / f"{log}.log", "a") as file:
            return subprocess.Popen(
                list(map(str, words)), env=self.cluster.env | own, stdout=file, stderr=file, start_new_session=True
            )

    def start(self) -> None:
        sizes = ["--servers", 2, "--ram", "2MiB", "--threads", 1] * (not self.folder.exists())
        self.process = self.spawn("site", self.cluster.binary, "up", "--dir", self.folder, *sizes)
        self.stage.insist("status", "--wait", "60s", "--cluster", self.file, promise="SS1")

    def kill(self) -> None:
        self.cluster.note("kill the second site")
        status = self.cluster.run("status", "--all", "--cluster", self.file, quiet=True)[1]
        for row in status["servers"] + status["coordinators"]:
            with suppress(ProcessLookupError):
                os.kill(row["pid"] or self.process.pid, signal.SIGKILL)
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def replicate(self, name: str, source: Path, target: Path) -> int:
        """Plays rounds, of which the last is cut short. Gives a time before the start of the last whole one."""
        words, whole = ("volume", "replicate", name, "--cluster", source, "--to", target, "--yes"), 0
        for _ in range(self.dice.randint(1, 2)):
            whole = time.monotonic_ns()
            self.stage.insist(*words, interrupt=self.family.patience(), promise="SS1")
            self.stage.counts["whole rounds"] += 1
            if not self.cluster.run("read", name, 0, "--cluster", target)[0]:
                self.stage.fail("SS2", f"the replica of {name} can be read")
        command = self.spawn("replicate", self.cluster.binary, *words, "--every", "100ms")
        time.sleep(self.dice.uniform(0.2, 1.5))
        if not self.dice.randrange(4):
            self.kill()
            self.start()
            self.stage.counts["kills of the second site"] += 1
        command.kill()
        command.wait()
        return whole

    def node(self, mode: str, member: Member, life: int) -> None:
        stage, number = self.stage, self.stage.number("n")
        files = stage.home / f"{number}.calls", stage.home / "board"
        env = {"ONECOPY_CLUSTER": self.file, "MEMBER": member.number, "LIFE": life}
        if self.spawn("site", stage.program, mode, number, stage.seed, *files, **env).wait(100):
            raise Broken(f"SS1: a {mode} of the promoted {member.name} failed: {self.cluster.log('site')[-300:]}")

    def promote(self, name: str, file: Path) -> None:
        words = "volume", "promote", name, "--cluster", file
        self.stage.insist(*words, done="no replica", interrupt=self.family.patience(), promise="SS1")
        self.stage.counts["promotions"] += 1

    def there_and_back(self, member: Member) -> None:
        """The nodes go on calling at the first site all the while, so its volume diverges."""
        stage, name, here = self.stage, member.name, self.cluster.file
        since = self.replicate(name, here, self.file)
        start = time.monotonic_ns()
        self.promote(name, self.file)
        pages = snapshots.exported(stage, name, member.life, "SS1", "--cluster", self.file)
        stage.snapshots.append(promoted := Snapshot(f"the promoted {name}", since, start, pages, "SS1"))
        stage.beginnings.append(Beginning(life := stage.number("v"), values_of(promoted), start, time.monotonic_ns()))
        self.node("tenant", member, life)
        if not self.cluster.run("volume", "replicate", name, "--to", self.file, "--yes")[0]:
            raise Broken(f"SS3: the first site has overwritten the promoted {name}")
        self.node("sweep", member, life)

        self.family.disturb(member)
        since = self.replicate(name, self.file, here)
        closed = time.monotonic_ns()
        self.promote(name, here)
        pages = snapshots.exported(stage, name, life, "SS4", "--cluster", self.file)
        stage.snapshots.append(returned := Snapshot(f"{name} at the second site", since, closed, pages, "SS4"))
        old_life = member.life
        self.family.begin_again(member, returned, closed, False)
        self.family.sweep(member)
        self.judge_what_diverged(member, old_life, closed)

    def judge_what_diverged(self, member: Member, life: int, closed: int) -> None:
        """A snapshot must have each write that the first site ever acknowledged."""
        listing = self.stage.insist("snapshot", "list", member.name)
        names = [row["name"] for row in listing if "@diverged" in row["name"]]  # type: ignore[index]
        if len(names) != 1:
            return self.stage.fail("SS4", f"the writes that never left {member.name} are in {names}")
        pages = snapshots.exported(self.stage, names[0], life, "SS4")
        self.stage.snapshots.append(Snapshot(names[0], closed, closed, pages, "SS4"))
        self.stage.insist("snapshot", "delete", names[0], "--yes", done="no snapshot")
        self.stage.counts["ways back"] += 1


@episode(6, "SS3 SS4")
def second_site(stage: Stage) -> None:
    family = Family(stage)
    family.clone(family.root)
    member, site = stage.random.choice(family.members), SecondSite(family)
    family.beside_faults(lambda: site.there_and_back(member))
    site.kill()
    shutil.rmtree(site.folder)
    family.end()
