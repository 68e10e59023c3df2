"""One seeded round: faults and an operator's actions under load, then everything restarts and the record is checked.

Usage: one_round.py BINARY SEED SECONDS [EPISODE,...]. Prints one line of JSON. With $KEEP set to a folder, a round that
fails leaves its logs and its record there, and show.py prints from that. $SET overrides settings, as in
SET=servers=2,fence=timed."""

import json
import os
import pickle
import random
import shutil
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import credentials  # noqa: F401 (it registers its episodes)
import exports  # noqa: F401
import family  # noqa: F401
import faults  # noqa: F401
import gateways  # noqa: F401
import history
import lives
import lost_blocks  # noqa: F401
import power  # noqa: F401
import record
import relays  # noqa: F401
import second_site  # noqa: F401
import snapshots
import spoiling  # noqa: F401
import uneven  # noqa: F401
import upkeep  # noqa: F401
import verdicts  # noqa: F401
from cluster import Broken, isolate
from record import Call, Episode
from stage import BLOCK, DOOMED, EPISODES, NODES, SWEEPER, VISITOR, Skip, Stage

ELASTIC_BLOCKS, TEMP_BLOCKS = 256, 128
SIZES = {"main": 3072, "cold": 2 * record.COLD_BLOCKS, "elastic": ELASTIC_BLOCKS, "owned": 256, "temp": TEMP_BLOCKS}
COUNTERS = [
    "ram_hits",
    "disk_reads",
    "reads_ahead_used",
    "populations",
    "declined",
    "dropped_overload",
    "dropped_checksum",
    "compressions",
    "expansions",
    "damaged_in_ram",
    "repairs",
    "challenges",
    "failovers",
    "resync_copies",
    "resync_listed",
]


class Round(Stage):
    def detach(self, limit: float) -> None:
        start, code = time.monotonic_ns(), self.cluster.run("volume", "detach", "owned", "--take-over", limit=limit)[0]
        self.operator_calls.append(
            Call(
                start,
                end=time.monotonic_ns(),
                volume=record.OWNED,
                kind=record.DETACH,
                via=record.OPERATOR,
                status=record.OUTCOME_UNKNOWN if code else record.OK,
            )
        )

    def change_volumes(self) -> None:
        dice, generation = random.Random(self.seed + 1), 0
        while not self.ending.wait(dice.uniform(0.3, 2.5)):
            what, start = (
                dice.choice(["shrink and grow", "delete and create", "delete and create", "settings", "detach"]),
                time.monotonic_ns(),
            )
            if what == "shrink and grow":
                blocks = dice.randrange(1, 200)
                self.cluster.due_warnings.add("shrink-unfinished")  # so the next fault does not wait for it
                self.insist("volume", "resize", "elastic", "--size", blocks * BLOCK, "--yes")
                shrunk = time.monotonic_ns()
                time.sleep(dice.choice([0, 0.05, 1]))
                grown = time.monotonic_ns()
                # Each block past the end is discarded during the shrink, and is zeros when the volume grows again.
                self.operator_calls += [
                    Call(a, end=z, volume=record.ELASTIC, block=block, kind=record.DISCARD, via=record.OPERATOR)
                    for block in range(blocks, ELASTIC_BLOCKS)
                    for a, z in ((start, shrunk), (grown, grown))
                ]
                self.insist("volume", "resize", "elastic", "--size", ELASTIC_BLOCKS * BLOCK)
                self.cluster.due_warnings.remove("shrink-unfinished")
            elif what == "delete and create":
                if self.cluster.run("volume", "delete", "temp", "--yes")[0] == 0:
                    self.deleted[record.TEMP + generation] = time.monotonic_ns()
                else:
                    self.insist("volume", "delete", "temp", "--yes", done="no volume")
                generation += 1
                self.insist("volume", "create", "temp", "--size", (TEMP_BLOCKS + generation) * BLOCK, done="exists")
            elif what == "detach" and not dice.randrange(3):  # an engine may win against it
                self.detach(limit=dice.uniform(1, 4))
            elif what == "settings":
                setting = dice.choice(["ram-limit", "victim-cache", "compression"])
                value = dice.choice(["20%", "100%", "100%"] if setting == "ram-limit" else ["on", "on", "on", "off"])
                self.insist("volume", setting, dice.choice(["main", "elastic", "owned"]), value)

    def watch_the_disk(self) -> None:
        """Notes when the machine's own disk is slow, as that is a second failure."""
        with open(self.cluster.data / "probe", "wb", buffering=0) as file:
            while not self.ending.wait(0.1):
                start = time.monotonic_ns()
                os.pwrite(file.fileno(), b"x", 0)
                os.fdatasync(file.fileno())
                if time.monotonic_ns() - start > record.SECOND // 2:
                    self.disk_stalls.append((start, time.monotonic_ns()))

    def await_shares(self) -> None:
        """A cluster is settled even if a server whose shards went elsewhere has yet to get a share again."""
        servers = {int(name[1:]) for name in self.cluster.servers}
        self.cluster.until(
            "shared among all servers",
            lambda status: status.get("settled") and servers <= {it["id"] for it in status["servers"] if it["leads"]},
            promise="V7",
        )

    def one_episode(self, name: str) -> None:
        if "V10" in EPISODES[name].data:  # a hand-over ends hits too
            self.await_shares()
        cluster, kind, start = self.cluster, EPISODES[name], time.monotonic_ns()
        self.hit, self.what, self.errors, self.outage = [], [], [], None
        data = kind.data + ("S11",) * (cluster.shards >= 256) + ("S14",) * (self.settings["gather_above"] == "0")
        cluster.note(f"==== {name}")
        self.begun.append(name)
        try:
            self.counts["lanes on another's thread as an episode began"] += cluster.carried_lanes()
            kind.play(self)
            for process in cluster.servers + cluster.coordinators:
                if cluster.processes[process] in cluster.stopped:
                    cluster.start(process)
            for row in cluster.settle()["servers"]:
                self.counters[row["id"], row["pid"]] = row
            if cluster.running(SWEEPER):
                cluster.processes[SWEEPER].wait(100)
            if self.random.random() < 0.3:
                self.audit()
            time.sleep(self.random.choice([0, 0.3, 1.5]))
            cluster.settle()  # a server that has just come back may lose a shard again, and the next fault would be a second one
            self.counts.update(
                [f"episode {name}", *(f"episodes for {promise}" for promise in {*data, kind.timing} if promise)]
            )
        except Skip:
            self.begun.pop()
        finally:
            slow_disk = any(start < z for _, z in self.disk_stalls)
            self.counts["episodes not timed, as the machine's disk was slow"] += slow_disk
            cluster.note(f"==== end of {name}: {', '.join(self.what)}")
            if self.what or name in ("calm", "storm", "coordinator_disk"):
                self.episodes.append(
                    Episode(
                        start,
                        time.monotonic_ns(),
                        name,
                        ", ".join(self.what),
                        data,
                        "" if slow_disk else kind.timing,
                        kind.limit,
                        tuple(self.hit),
                        tuple(self.errors),
                        self.outage,
                    )
                )

    def play(self, seconds: float, chosen: list[str]) -> None:
        cluster, allowed = self.cluster, chosen or [name for name, kind in EPISODES.items() if kind.weight]
        for name, blocks in SIZES.items():
            cluster.must("volume", "create", name, "--size", blocks * BLOCK)
        self.sweep("fill")
        nodes = NODES | ({VISITOR: "visitor"} if self.settings["visitor"] == "yes" else {})
        for name, mode in nodes.items():
            self.node(name, mode)
        cluster.host(DOOMED)
        deadline = time.monotonic() + seconds
        with ThreadPoolExecutor(2) as pool:
            background = [pool.submit(self.change_volumes), pool.submit(self.watch_the_disk)]
            try:
                self.one_episode("calm")
                for name in chosen or [allowed[self.seed % len(allowed)]]:  # so that a long run leaves none out
                    self.one_episode(name)
                while time.monotonic() < deadline and not any(task.done() for task in background):
                    self.one_episode(self.random.choices(allowed, [EPISODES[name].weight or 1 for name in allowed])[0])
            finally:
                self.ending.set()
            for task in background:
                task.result()
        for name in nodes:
            cluster.send(name, signal.SIGUSR1)
        cluster.until("idle", lambda _: all(self.says(name, "idle") for name in nodes), 70, "D1")
        self.audit()
        cluster.stop(*cluster.servers, *cluster.coordinators)
        for name in nodes:
            self.kill_node_now(name)
        for name in cluster.coordinators + cluster.servers:
            cluster.start(name)
        cluster.settle()
        self.audit(after_restart=True)
        self.counts["blocks warmed with no node"] += sum(row["ram_blocks"] for row in cluster.status()["servers"])
        self.detach(limit=60)
        self.sweep()
        self.audit()
        self.counts["final sweeps after a kill of everything"] += 1

    def judge(self) -> history.Judge:
        self.counts["suspect disks cleared"] = self.cluster.cleared.total()
        for row in self.counters.values():
            self.counts.update({f"servers' {key}": row.get(key, 0) for key in COUNTERS})
        if any(row.get("damaged_in_ram") for row in self.counters.values()):
            self.fail("R3", "a server found a compressed block damaged")
        if not self.counts["slots spoiled"] and any(row["repairs"] for row in self.counters.values()):
            self.counts["rounds with repairs but no damage"] += 1
        calls = [call for path in self.home.glob("*.calls") for call in record.load(path)] + self.operator_calls
        refusals = list(lives.needless_refusals(calls, self.disturbed, self.episodes))
        self.counts["calls on clones and their kin"] = sum(c.volume >= record.FAMILY for c in calls)
        calls = lives.split(calls, self.beginnings)
        judge = history.Judge(calls, self.deaths, self.episodes, self.deleted).everything()
        self.counts["reads of inherited blocks"] = sum(
            c.volume >= record.FAMILY and c.kind <= record.DECLINE and c.version == lives.INHERITED for c in calls
        )
        judge.failures += refusals
        judge.failures += [flaw for snapshot in self.snapshots for flaw in snapshots.flaws(snapshot, judge.blocks)]
        return judge


def main() -> None:
    (home, disk), seed = isolate(), int(sys.argv[2])
    game = Round(Path(sys.argv[1]), home, disk, seed)
    try:
        game.play(float(sys.argv[3]), sys.argv[4].split(",") if sys.argv[4:] else [])
    except Broken as error:
        game.fail(*str(error).split(": ", 1))
    game.cluster.stopped.update(game.cluster.processes.values())
    game.cluster.stop(*game.cluster.processes)
    os.nice(19)
    judge = game.judge()
    failures, shown = [], Counter[str]()
    for failure in game.failures + judge.failures:
        shown[failure.promises[0]] += 1
        during = max((e for e in game.episodes if e.start <= failure.time), default=None)
        if shown[failure.promises[0]] <= 8:
            failures.append(
                {
                    "promises": failure.promises,
                    "text": failure.text,
                    "during": during and f"{during.name}: {during.what}",
                }
            )
    if (keep := os.environ.get("KEEP")) and (failures or os.environ.get("KEEP_ALL")):
        (folder := Path(keep) / str(seed)).mkdir(parents=True, exist_ok=True)
        for path in home.glob("*.log"):
            shutil.copy(path, folder)
        (folder / "all.calls").write_bytes(b"".join(record.LAYOUT.pack(*call) for call in judge.calls))
        (folder / "facts").write_bytes(pickle.dumps((game.deaths, game.episodes, game.deleted)))
        (folder / "moments").write_bytes(pickle.dumps((game.snapshots, game.beginnings)))
    print(
        json.dumps(
            {
                "seed": seed,
                "settings": game.settings,
                "episodes": list(EPISODES),
                "begun": game.begun,
                "counts": game.counts + judge.tally(),
                "longest": judge.longest,
                "failures": failures,
            }
        )
    )


if __name__ == "__main__":
    main()
