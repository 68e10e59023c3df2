"""Takes volumes through long histories in three clusters, and compares every block with a model after each step.

Usage: lineages.py BINARY SEED SECONDS [LINEAGES]. See docs/promise-check.md.

The rounds of check.py race calls against one command, at one size. Here no call races a command, so the model is
exact, and it is the sizes and the order of the commands that vary. Commands are paused and killed, and processes fail.
"""

import itertools
import os
import random
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from cluster import Broken, isolate, sh
from sites import BLOCK, Done, Node, Site, Stamps

MOST_VOLUMES, MOST_SNAPSHOTS, DEEPEST = 4, 4, 8
STEPS = {
    "write": 8,
    "discard": 3,
    "resize": 5,
    "snapshot": 5,
    "delete_snapshot": 3,
    "roll_back": 4,
    "clone": 3,
    "flatten": 2,
    "delete": 1.5,
    "back_up": 4,
    "replicate": 7,
    "promote": 4,
    "change_site": 4,
}
CHANGES = ("write", "discard", "resize", "resize", "snapshot", "roll_back", "flatten")
STAMPS = itertools.count(1)


@dataclass(eq=False)
class Volume:
    site: Site
    name: str
    stamps: Stamps
    parent: tuple["Volume", str] | None = None
    snapshots: dict[str, Stamps] = field(default_factory=dict)
    backups: list[Path] = field(default_factory=list)
    backed_up: set[str] = field(default_factory=set)  # the snapshots that are older than the last backup
    partner: "Volume | None" = None  # the source that it follows, or last followed
    promotions: int = 0
    moments: list[Stamps] = field(default_factory=list)  # of a replica: those that a promotion may give

    def __str__(self) -> str:
        return f"{self.site.name}:{self.name}"

    def depth(self) -> int:
        return self.parent[0].depth() + 1 if self.parent else 0


class Lineage:
    """A volume with its clones and replicas. Each step does nothing where it does not apply."""

    def __init__(self, number: int, seed: int, nodes: dict[Site, list[Node]], home: Path) -> None:
        self.dice, self.nodes, self.counts = random.Random(f"{seed} {number}"), nodes, Counter[str]()
        self.names = (f"v{number}-{k}" for k in itertools.count())
        self.log, self.image = open(home / f"lineage-{number}.log", "w", buffering=1), home / f"image-{number}"
        self.largest = 2000 if number % 3 == 0 else 100  # a round notes how far it has got after each 512 blocks
        self.volumes = [root := Volume(self.dice.choice(list(nodes)), next(self.names), [0] * self.some_size())]
        root.site.insist("volume", "create", root.name, "--size", len(root.stamps) * BLOCK, done="exists")
        self.write(root)

    def note(self, text: str) -> None:
        print(time.strftime("%T"), text, file=self.log)

    def some_size(self) -> int:
        return self.dice.randint(1, self.largest)

    def attempt(self, site: Site, *words: object, may_shrink: Volume | None = None) -> Done:
        """The command may be killed, paused, or both. One that shrinks a volume may leave all the discards undone."""
        pause = ((self.dice.uniform(0.05, 1.8), signal.SIGSTOP), (self.dice.uniform(2, 4), signal.SIGCONT))
        kill = ((self.dice.uniform(0.02, self.dice.choice([0.3, 2.5])), signal.SIGKILL),)
        if may_shrink and self.dice.randrange(2):
            done = site.run_until_shrunk(may_shrink.site, may_shrink.name, *words)
        else:
            done = site.run(*words, script=self.dice.choice([(), (), kill, kill, pause, pause + kill]))
        self.note(f"  {site.name}$ {' '.join(map(str, words))} -> {done.code} {done.message.strip()}")
        if done.code:
            self.counts["commands cut short"] += 1
            time.sleep(1)  # for its last order to arrive
        return done

    def finish(self, site: Site, *words: object, done: str = "\0") -> None:
        if self.attempt(site, *words).code:
            site.insist(*words, done=done)

    def compare(self, promise: str, what: object, found: Stamps, *allowed: Stamps) -> None:
        self.counts["blocks compared"] += len(found)
        if found not in allowed:
            wrong = [(block, a, b) for block, (a, b) in enumerate(zip(found, allowed[-1])) if a != b]
            raise Broken(
                f"{promise}: {what} has {len(found)} blocks of {len(allowed[-1])}, and {len(wrong)} wrong ones, "
                f"as (block, found, due): {wrong[:6]}"
            )

    def verify(self, promise: str, it: Volume) -> None:
        if not it.moments:
            self.compare(promise, it, it.site.exported(it.name, self.image), it.stamps)
            node, blocks = self.dice.choice(self.nodes[it.site]), range(0, len(it.stamps), 1 + self.largest // 150)
            self.compare("P3", it, [node.read(it.name, k) for k in blocks], [it.stamps[k] for k in blocks])
        for name, stamps in self.dice.sample(list(it.snapshots.items()), min(2, len(it.snapshots))):
            self.compare("SN3", f"{it}@{name}", it.site.exported(f"{it.name}@{name}", self.image), stamps)

    def reopen(self, it: Volume) -> None:
        for node in self.nodes[it.site]:
            node.forget(it.name)

    def has_clone(self, it: Volume, snapshot: str) -> bool:
        return any(other.parent == (it, snapshot) for other in self.volumes)

    def is_source(self, it: Volume) -> bool:
        return any(other.partner is it and other.moments for other in self.volumes)

    # ---- The steps

    def write(self, it: Volume) -> None:
        size, node = len(it.stamps), self.dice.choice(self.nodes[it.site])
        blocks = self.dice.sample(range(size), self.dice.choice([min(size, 3), self.dice.randint(1, size), size]))
        for block in blocks:
            it.stamps[block] = next(STAMPS)
        node.handle(it.name)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda block: node.write(it.name, block, it.stamps[block]), blocks))

    def discard(self, it: Volume) -> None:
        first, end = sorted(self.dice.sample(range(len(it.stamps) + 1), 2))
        self.dice.choice(self.nodes[it.site]).discard(it.name, first, end)
        it.stamps[first:end] = [0] * (end - first)

    def resize(self, it: Volume) -> None:
        """A shrink that is cut short stays so, until a later step needs it to end."""
        size, before = self.some_size(), len(it.stamps)
        words = "volume", "resize", it.name, "--yes", "--size"
        if size > before:
            it.site.insist(*words, before * BLOCK)
            self.finish(it.site, *words, size * BLOCK)
        elif self.attempt(it.site, *words, size * BLOCK, may_shrink=it).code:
            if (it.site.row(it.name) or {})["blocks"] != size:
                it.site.insist(*words, size * BLOCK)
        it.stamps = (it.stamps + [0] * size)[:size]
        self.note(f"  from {before} to {size} blocks")

    def snapshot(self, it: Volume) -> None:
        if len(it.snapshots) < MOST_SNAPSHOTS:
            name = next(self.names)
            self.finish(it.site, "snapshot", "create", f"{it.name}@{name}", done="exists")
            it.snapshots[name] = it.stamps[:]

    def delete_snapshot(self, it: Volume) -> None:
        """One that is cut short may stay half folded."""
        if spare := [name for name in it.snapshots if not self.has_clone(it, name)]:
            del it.snapshots[name := self.dice.choice(spare)]
            self.attempt(it.site, "snapshot", "delete", f"{it.name}@{name}", "--yes")

    def roll_back(self, it: Volume) -> None:
        """If it is cut short, the next may name another snapshot."""
        if it.snapshots:
            first, second = self.dice.choices(list(it.snapshots), k=2)
            may_shrink = it if len(it.snapshots[first]) < len(it.stamps) else None
            done = self.attempt(it.site, "snapshot", "rollback", f"{it.name}@{first}", "--yes", may_shrink=may_shrink)
            if done.code and not (may_shrink and (it.site.row(it.name) or {})["blocks"] == len(it.snapshots[first])):
                it.site.insist("snapshot", "rollback", f"{it.name}@{(first := second)}", "--yes")
            it.stamps = it.snapshots[first][:]
            self.note(f"  to {first}")
            self.reopen(it)

    def clone(self, it: Volume) -> None:
        if it.snapshots and len(self.volumes) < MOST_VOLUMES and it.depth() < DEEPEST:
            parent = self.dice.choice(list(it.snapshots))
            self.volumes.append(clone := Volume(it.site, next(self.names), it.snapshots[parent][:], (it, parent)))
            self.finish(it.site, "volume", "clone", f"{it.name}@{parent}", clone.name, done="exists")
            self.verify("CL1", clone)

    def flatten(self, it: Volume) -> None:
        if it.parent and not self.attempt(it.site, "volume", "flatten", it.name).code:
            it.parent = None

    def delete(self, it: Volume) -> None:
        others = [other for other in self.volumes if other is not it and not other.moments]
        if others and not self.is_source(it) and not any(self.has_clone(it, name) for name in it.snapshots):
            for row in it.site.insist("snapshot", "list", it.name):
                if row["state"] == "ready":
                    it.site.insist("snapshot", "delete", row["name"], "--yes", done="no snapshot")
            self.finish(it.site, "volume", "delete", it.name, "--yes", done="no volume")
            self.volumes.remove(it)
            self.reopen(it)
            for path in it.backups:
                path.unlink()

    def back_up(self, it: Volume) -> None:
        """An increment of the volume, or of a snapshot that is newer than the last backup."""
        name = self.dice.choice([None, *(name for name in it.snapshots if name not in it.backed_up)])
        while len(it.backups) > 5:
            for _ in range(self.dice.choice([3, 6])):
                it.backups.pop().unlink()
        since = ["--since", it.backups[-1]] if it.backups else []
        it.backups.append(self.image.with_name(next(self.names)))
        it.site.insist("volume", "export", f"{it.name}@{name}" if name else it.name, it.backups[-1], *since)
        it.backed_up = set(it.snapshots)
        site, restored = self.dice.choice(list(self.nodes)), next(self.names)
        self.finish(site, "volume", "import", restored, *it.backups, done="exists")
        due = it.snapshots[name] if name else it.stamps
        self.compare("B7", f"backup {len(it.backups)} of {it}", site.exported(restored, self.image), due)
        site.insist("volume", "delete", restored, "--yes", done="no volume")

    def replicate(self, it: Volume, to: Site | None = None) -> None:
        """To a new replica, to the one that it has, or back to the volume that it has replaced."""
        namesakes = {other.site: other for other in self.volumes if other.name == it.name}
        known = [site for site, other in namesakes.items() if other is not it]
        site = to or self.dice.choice([site for site in self.nodes if site is not it.site] + known * 3)
        words, other = ("volume", "replicate", it.name, "--to", site.file, "--yes"), namesakes.get(site)
        if not other:
            if len(self.volumes) > MOST_VOLUMES:
                return
            self.volumes.append(other := Volume(site, it.name, []))
            self.finish(it.site, *words)
        elif other.partner is it and other.moments:
            may_shrink = other if len(it.stamps) < len(other.moments[-1]) else None
            if it.promotions > other.promotions:  # only the end of a round hands the count on
                self.finish(it.site, *words)
            elif self.attempt(it.site, *words, may_shrink=may_shrink).code:
                other.moments.append(it.stamps[:])
                return
        elif it.partner is other and it.promotions > other.promotions and not other.moments:
            self.finish(it.site, *words)
            self.reopen(other)
            for row in site.insist("snapshot", "list", it.name):
                if (name := row["name"].partition("@")[2]).startswith("diverged") and row["state"] == "ready":
                    if name not in other.snapshots and name not in other.backed_up:
                        other.snapshots[name] = other.stamps[:]
            self.counts["ways back"] += 1
        else:
            self.counts["rounds that must be refused"] += 1
            if not it.site.run(*words).code:
                raise Broken(f"SS3: {it} has overwritten {other}")
            return
        other.partner, other.promotions, other.moments = it, max(it.promotions, other.promotions), [it.stamps[:]]
        rows = site.insist("snapshot", "list", it.name)
        moment = [row["name"] for row in rows if "@.moment" in row["name"] and row["state"] == "ready"][-1]
        self.compare("SS1", f"the replica {other}", site.exported(moment, self.image), it.stamps)
        self.verify("SN3", other)

    def promote(self, source: Volume) -> None:
        if replicas := [it for it in self.volumes if it.moments and it.partner is source]:
            it = self.dice.choice(replicas)
            self.finish(it.site, "volume", "promote", it.name, "--yes", done="no replica")
            it.stamps = it.site.exported(it.name, self.image)
            self.compare("SS1", f"the promoted {it}", it.stamps, *it.moments)
            it.moments, it.promotions = [], it.promotions + 1
            self.verify("SS1", it)

    def change_site(self, it: Volume) -> None:
        """Both volumes go on for a while, and the old one then becomes the replica."""
        self.replicate(it)
        self.promote(it)
        for other in [other for other in self.volumes if other.partner is it and not other.moments][-1:]:
            for _ in range(self.dice.randint(1, 4)):
                self.step(self.dice.choice([it, other]), self.dice.choice(CHANGES))
            self.replicate(other, it.site)

    def step(self, it: Volume, name: str) -> None:
        self.note(f"{name} {it}")
        getattr(self, name)(it)
        self.counts[name] += 1

    def play(self, over: threading.Event) -> None:
        try:
            while not over.is_set():
                it = self.dice.choice([it for it in self.volumes if not it.moments])
                self.step(it, self.dice.choices(list(STEPS), list(STEPS.values()))[0])
                self.verify("P1", self.dice.choice(self.volumes))
        except Broken as error:
            self.note(f"FAILED {error}")
            print(f"{Path(self.log.name).name}: {error}", flush=True)
            self.counts["failures"] += 1


def strike(sites: list[Site], dice: random.Random, over: threading.Event, log: Path) -> int:
    count = 0
    while not over.wait(dice.uniform(1, 8)):
        site, began, count = dice.choice(sites), time.strftime("%T"), count + 1
        with open(log, "a") as file:
            print(began, site.name, site.strike(dice), file=file)
    return count


def main() -> None:
    home, _ = isolate()
    os.environ |= {"ONECOPY_TRIAL": "1", "NO_COLOR": "1", "ONECOPY_STATE": str(home / "state")}
    sh("ip", "link", "set", "lo", "up")
    binary, seed, seconds = Path(sys.argv[1]).resolve(), int(sys.argv[2]), float(sys.argv[3])
    settings: list[dict[str, object]] = [{}, {"flash_latency": "2ms"}, {"flash_cache": "4MiB", "threads": 2}]
    sites = [Site(binary, home, k, servers, settings[k]) for k, servers in enumerate((3, 2, 2))]
    nodes, over = {site: [Node(site), Node(site)] for site in sites}, threading.Event()
    lineages = [Lineage(k, seed, nodes, home) for k in range(int(sys.argv[4]) if sys.argv[4:] else 6)]
    with ThreadPoolExecutor(len(lineages) + 1) as pool:
        faults = pool.submit(strike, sites, random.Random(seed), over, home / "faults.log")
        tasks = [pool.submit(lineage.play, over) for lineage in lineages]
        time.sleep(seconds)
        over.set()
    counts = sum((lineage.counts for lineage in lineages), Counter[str]())
    errors = [error for error in (faults.exception(), *(task.exception() for task in tasks)) if error]
    if (counts["failures"] or errors) and (keep := os.environ.get("KEEP")):
        (folder := Path(keep) / str(seed)).mkdir(parents=True, exist_ok=True)
        for path in [*home.glob("*.log"), *home.glob("*/*.log")]:
            shutil.copy(path, folder / "-".join(path.relative_to(home).parts))
    print(", ".join(f"{count:,} {what}" for what, count in sorted(counts.items())), flush=True)
    if errors:
        raise errors[0]
    print(faults.result(), "faults", flush=True)
    sys.exit(bool(counts["failures"]))


if __name__ == "__main__":
    main()
