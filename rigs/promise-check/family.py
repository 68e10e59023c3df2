"""The episodes in which a volume and its clones are cloned, flattened, rolled back, backed up and deleted, while the
nodes use them all and other episodes play."""

import random
import struct
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import snapshots
from cluster import Broken
from lives import INHERITED
from record import DISCARD, FAMILY_BLOCKS, OPERATOR, Beginning, Call, Snapshot
from stage import BLOCK, EPISODES, Skip, Stage, episode

SWEEPER = "n13"
MEMBERS, ON_THE_BOARD = 6, 140  # as in node.c
DEEPEST, MOST_SNAPSHOTS, SIZE = 8, 3, FAMILY_BLOCKS * BLOCK
FAULTS = (*snapshots.FAULTS, "damage", "full_disk", "replace", "node_fails", "many", "lossy_server", "disk_after_disk")


@dataclass(eq=False)
class Member:
    number: int  # under which the nodes record it
    life: int  # under which its present calls will be judged
    slot: int  # on the board
    parent: Snapshot | None = None
    depth: int = 0
    snapshots: list[Snapshot] = field(default_factory=list)
    backups: list[Path] = field(default_factory=list)  # a full one, and the increments on it

    @property
    def name(self) -> str:
        return f"v{self.number}"


def values_of(snapshot: Snapshot) -> dict[int, int]:
    return {block: value for (_, block), (value, _) in snapshot.pages.items()}


class Family:
    def __init__(self, stage: Stage) -> None:
        self.stage, self.cluster, self.dice = stage, stage.cluster, random.Random(stage.random.random())
        self.root = Member(number := stage.number("v"), number, 0)
        self.members = [self.root]
        stage.insist("volume", "create", self.root.name, "--size", SIZE, done="exists")
        self.sweep(self.root, "fill")
        self.announce(0, number)

    def announce(self, slot: int, number: int) -> None:
        struct.pack_into("<I", self.stage.board, ON_THE_BOARD + 4 * slot, number)

    def sweep(self, member: Member, mode: str = "sweep") -> None:
        self.stage.node(SWEEPER, mode, MEMBER=member.number)
        if self.cluster.processes[SWEEPER].wait(100):
            raise Broken(f"CL5: the {mode} of {member.name} failed: {self.cluster.log(SWEEPER)[-300:]}")

    def patience(self) -> float:
        """After how long a command is killed."""
        return self.dice.choice([100, self.dice.uniform(0.03, 0.3), self.dice.uniform(0.1, 1)])

    def disturb(self, member: Member) -> None:
        self.stage.disturbed.setdefault(member.number, time.monotonic_ns())

    def is_closed(self, member: Member) -> bool:
        listing = self.stage.insist("volume", "list")
        return any(row["name"] == member.name and row["closed"] for row in listing)  # type: ignore[index]

    def begin_again(self, member: Member, snapshot: Snapshot, start: int, may_repeat: bool) -> None:
        life, end = self.stage.number("v"), time.monotonic_ns()
        self.stage.beginnings.append(Beginning(life, values_of(snapshot), start, end, 0, member.life, may_repeat))
        self.cluster.note(f"{member.name} is judged as {life} from here on")
        member.life = life

    def is_parent(self, snapshot: Snapshot) -> bool:
        return any(member.parent is snapshot for member in self.members)

    def drop(self, member: Member, snapshot: Snapshot) -> None:
        snapshots.reread_and_delete(self.stage, snapshot, {member.name: next(iter(snapshot.pages))[0]})
        member.snapshots.remove(snapshot)

    # ---- The operator's steps. Each does nothing where it does not apply.

    def snapshot(self, member: Member) -> None:
        spare = [snapshot for snapshot in member.snapshots if not self.is_parent(snapshot)]
        if len(spare) >= MOST_SNAPSHOTS:
            self.drop(member, self.dice.choice(spare))
        if snapshot := snapshots.take(self.stage, {member.name: member.life}):
            member.snapshots.append(snapshot)

    def some_snapshot(self, member: Member) -> Snapshot:
        while not member.snapshots:
            self.snapshot(member)
        return self.dice.choice(member.snapshots)

    def clone(self, member: Member) -> None:
        if not (free := sorted({*range(MEMBERS)} - {it.slot for it in self.members})) or member.depth == DEEPEST:
            return
        parent, number, start = self.some_snapshot(member), self.stage.number("v"), time.monotonic_ns()
        clone = Member(number, number, self.dice.choice(free), parent, member.depth + 1)
        self.stage.insist("volume", "clone", f"{member.name}@{parent.name}", clone.name, done="exists", promise="CL1")
        self.stage.beginnings.append(Beginning(number, values_of(parent), start, time.monotonic_ns(), INHERITED))
        self.members.append(clone)
        self.announce(clone.slot, number)
        self.stage.counts.update({"clones": 1, "clones of clones": member is not self.root})
        if not self.cluster.run("snapshot", "delete", f"{member.name}@{parent.name}", "--yes")[0]:
            raise Broken(f"CL3: the parent of {clone.name} was deleted")

    def flatten(self, member: Member) -> None:
        """The parent goes at once if it can, so that a block which was left out shows."""
        if not (parent := member.parent):
            return
        self.stage.insist("volume", "flatten", member.name, interrupt=self.patience(), promise="CL2")
        member.parent = None
        self.stage.counts["clones flattened"] += 1
        if not self.is_parent(parent):
            self.drop(next(it for it in self.members if parent in it.snapshots), parent)
            self.stage.counts["parents deleted after a flatten"] += 1

    def delete(self, member: Member) -> None:
        """It stays on the board, so the nodes go on calling."""
        if any(map(self.is_parent, member.snapshots)) or member is self.root:
            return
        self.remove(member)
        self.stage.counts["clones deleted under writers"] += 1

    def remove(self, member: Member) -> None:
        for snapshot in self.dice.sample(member.snapshots, len(member.snapshots)):
            self.drop(member, snapshot)
        self.disturb(member)
        if self.cluster.run("volume", "delete", member.name, "--yes")[0] == 0:
            self.stage.deleted[member.life] = time.monotonic_ns()
        else:
            self.stage.insist("volume", "delete", member.name, "--yes", done="no volume", promise="CL4")
        self.members.remove(member)
        for path in member.backups:
            path.unlink()

    def roll_back(self, member: Member) -> None:
        """One that is killed leaves the volume closed, and the next attempt may name another snapshot."""
        snapshot, may_repeat = self.some_snapshot(member), False
        # It closes the volume only after a lease, so the last of these kills it while that is closed.
        limit = self.dice.choice([100, self.dice.uniform(0.1, 1.5), self.dice.uniform(1.25, 1.7)])
        self.disturb(member)
        start = first = time.monotonic_ns()
        while self.cluster.run("snapshot", "rollback", f"{member.name}@{snapshot.name}", "--yes", limit=limit)[0]:
            time.sleep(0.5)  # for the command's last order to arrive
            asked = time.monotonic_ns()
            if asked - first > 100 * 10**9:
                raise Broken(f"RB1: no rollback of {member.name} has ended in 100 s")
            may_repeat |= not self.is_closed(member)
            if not may_repeat:
                start = asked
                self.stage.counts["rollbacks that were left closed"] += 1
            snapshot, limit = self.some_snapshot(member), 100
        self.begin_again(member, snapshot, start, may_repeat)
        self.stage.counts["rollbacks"] += 1

    def back_up(self, member: Member, blocks: int = FAMILY_BLOCKS) -> None:
        """Each backup is imported with those that it rests on, and judged as a snapshot of its export's time."""
        stage, chain = self.stage, member.backups
        for _ in range(self.dice.choice([0] * 6 + [len(chain) // 2, len(chain)])):
            chain.pop().unlink()
        since, start = ["--since", chain[-1]] if chain else [], time.monotonic_ns()
        chain.append(stage.home / f"{start}.backup")
        stage.insist("volume", "export", member.name, chain[-1], *since, promise="B1")
        end, promise = time.monotonic_ns(), "B7" if since else "B1"
        stage.insist("volume", "verify-backup", *chain, promise=promise)
        if chain[2:]:
            gap = self.dice.randrange(len(chain) - 1)
            stage.counts["chains with a gap"] += 1
            if not self.cluster.run("volume", "import", "restored", *chain[:gap], *chain[gap + 1 :])[0]:
                raise Broken(f"B5: a chain of {len(chain)} was imported without its part {gap}")
        stage.insist("volume", "import", "restored", *chain, done="exists", interrupt=self.patience(), promise="B3")
        pages = snapshots.exported(stage, "restored", member.life, "B3")
        stage.insist("volume", "delete", "restored", "--yes", done="no volume")
        if len(pages) != blocks:
            stage.fail(promise, f"a backup of {blocks} blocks was imported with {len(pages)}")
        stage.snapshots.append(Snapshot(f"backup {len(chain)} of {member.name}", start, end, pages, promise))
        stage.counts.update({"increments" if since else "full backups": 1, "blocks of imports": len(pages)})

    def shrink(self, member: Member) -> None:
        """It gets its size back from a rollback, or by growing."""
        stage, blocks = self.stage, self.dice.randrange(FAMILY_BLOCKS // 4, FAMILY_BLOCKS)

        def discarded(start: int) -> None:
            c = Call(start, end=time.monotonic_ns(), volume=member.life, kind=DISCARD, via=OPERATOR)
            stage.operator_calls += [c._replace(block=block) for block in range(blocks, FAMILY_BLOCKS)]

        self.some_snapshot(member)
        self.disturb(member)
        start = time.monotonic_ns()
        stage.insist("volume", "resize", member.name, "--size", blocks * BLOCK, "--yes")
        discarded(start)
        stage.counts["shrinks in a family"] += 1
        if member.backups and self.dice.randrange(2):
            self.back_up(member, blocks)
        if not self.dice.randrange(3):
            return self.roll_back(member)
        discarded(time.monotonic_ns())
        stage.insist("volume", "resize", member.name, "--size", SIZE)

    # ---- An episode

    def at_random(self, **weights: float) -> None:
        step = self.dice.choices(list(weights), list(weights.values()))[0]
        getattr(self, step)(self.dice.choice(self.members))

    def beside_faults(self, step: Callable[[], None]) -> None:
        stage, over = self.stage, threading.Event()

        def operate() -> None:
            while not over.wait(self.dice.uniform(0, 0.4)):
                step()

        with ThreadPoolExecutor(1) as pool:
            task = pool.submit(operate)
            try:
                time.sleep(stage.random.uniform(1, 4))
                for _ in range(3):
                    with suppress(Skip):
                        EPISODES[stage.one_of(*FAULTS)].play(stage)
                    self.cluster.settle_for_good()
            finally:
                over.set()
            task.result()

    def end(self) -> None:
        """A new node reads every block, after a fault that shows whether it was stored, and on both disks."""
        EPISODES[self.stage.one_of("blackout", "empty_disk")].play(self.stage)
        self.cluster.settle()
        self.stage.audit(after_restart=True)
        for member in reversed(self.members[:]):
            self.sweep(member)
            self.remove(member)
        for slot in range(MEMBERS):
            self.announce(slot, 0)


def play(stage: Stage, **weights: float) -> None:
    family = Family(stage)
    family.clone(family.root)
    family.beside_faults(lambda: family.at_random(**weights))
    family.end()


@episode(8, "CL1 CL2 CL4")
def clones(stage: Stage) -> None:
    play(stage, snapshot=3, clone=4, flatten=3, delete=3, shrink=1)


@episode(6, "RB1 RB2")
def rollbacks(stage: Stage) -> None:
    play(stage, snapshot=3, roll_back=5, clone=1, flatten=1, delete=1, shrink=1)


@episode(6, "")
def backups(stage: Stage) -> None:
    play(stage, back_up=10, roll_back=1, shrink=1, snapshot=1, flatten=1)
