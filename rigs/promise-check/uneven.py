"""The episodes that play another's fault under an extreme load: all on one block, or none at all."""

import threading
import time

from record import ROOT
from stage import EPISODES, Stage, episode

LEASE_ENDERS = ("cut_with_a_node", "pair_cut_off", "no_majority")


def reads_by_lane(stage: Stage, server: int) -> list[int]:
    return [lane["reads"] for row in stage.cluster.status()["servers"] if row["id"] == server for lane in row["lanes"]]


@episode(8, "R7", "R7")
def hot_root(stage: Stage) -> None:
    """At first only the root is read, so all that its server's other lanes answer is lent. The fault then aims at that
    server."""
    primary = stage.cluster.must("where", "main", ROOT)["primary"]
    while len(reads_by_lane(stage, primary)) == 1:
        with stage.fault("term", f"s{primary}"):
            pass
        stage.cluster.settle()
    stage.load("only the root")
    time.sleep(1.5)  # for runs and batches to end
    before = reads_by_lane(stage, primary)
    time.sleep(1)
    reads = sorted(new - old for old, new in zip(before, reads_by_lane(stage, primary)))
    stage.cluster.note(f"the lanes of s{primary} answered {reads} reads")
    stage.counts["reads that other lanes lent"] += sum(n for n in reads[:-1] if n > 200)  # fewer may be of other blocks
    stage.load("only the root", "usual and the root")
    stage.target = f"s{primary}"
    faults = ("kill", "freeze", "cut", "half_cut", "restart", "hung_thread", "hung_thread", "node_fails")
    EPISODES[stage.one_of(*faults, *LEASE_ENDERS, "cut_with_a_node")].play(stage)
    stage.target = None
    time.sleep(1.5)  # for the hand-back
    stage.load("usual")


@episode(6, "V15", "V15")
def idle_shards(stage: Stage) -> None:
    """The calls return in the middle of the fault, or after it."""
    stage.load("idle")
    time.sleep(1.5)
    writes = stage.total("writes")
    time.sleep(0.5)
    stage.cluster.note(f"{(writes := stage.total('writes') - writes)} writes in the last 0.5 s")
    stage.counts["faults while idle"] += writes < stage.cluster.shards // 2  # a shrink may be under way
    (waking := threading.Timer(stage.one_of(0.1, 0.6, 1.5, 4), stage.load, ["usual"])).start()
    faults = ("kill", "freeze", "cut", "half_cut", "restart", "hung_thread", "old_disk", "empty_disk")
    EPISODES[stage.one_of(*faults, *LEASE_ENDERS)].play(stage)
    waking.join()
    time.sleep(1)
