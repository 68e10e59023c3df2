"""The episodes that tell a power cut, which drops what was not synced, from a kill, which does not."""

import os
import signal
import time
from contextlib import ExitStack

from cluster import HERE, sh
from stage import Skip, Stage, episode


def tell(stage: Stage, name: str, order: str) -> None:
    os.setxattr(stage.cluster.data / name, "user.power", order.encode())


def cut_power(stage: Stage, names: list[str]) -> None:
    """The disks lose power before the processes have ended, so that a sync which is under way has no effect."""
    cluster = stage.cluster
    cluster.check_exits(*names)
    cluster.stopped.update(cluster.processes[name] for name in names)
    for name in names:
        cluster.send(name, signal.SIGKILL)
        tell(stage, name, "cut 0")
    cluster.stop(*names)
    for name in names:
        stage.counts["unsynced writes at a power cut"] += int(os.getxattr(cluster.data / name, "user.power").split()[2])
        tell(stage, name, "on")
    if set(cluster.coordinators) <= set(names):
        sh("ipcrm", "--all=shm")  # the round has an IPC namespace of its own
    stage.counts["power cuts"] += 1


@episode(5, "P1 P2 S13")
def power_cut(stage: Stage) -> None:
    """Of one server, of all, or of the coordinators too. Each unsynced write is kept, lost or torn."""
    cluster, flush_ms = stage.cluster, stage.one_of(1, 5, 20)
    everyone = cluster.servers + cluster.coordinators
    with ExitStack() as mounts:
        with cluster.killed(*everyone, how=signal.SIGTERM):
            for name in everyone:
                cluster.copy_disk(name, f"{name}.backing")
                mounts.callback(cluster.copy_disk, f"{name}.backing", name)
                mounts.enter_context(cluster.mounted(HERE / "powerfs.c", f"{name}.backing", name))
                tell(stage, name, f"slow {flush_ms}")
        for _ in range(3):
            cluster.settle()
            stage.load("usual", "hot", "flat out")
            time.sleep(stage.random.uniform(0.5, 1.5))
            names = stage.one_of([stage.random.choice(cluster.servers)], cluster.servers, everyone, everyone)
            cut_power(stage, names)
            stage.load("usual")
            for name in stage.random.sample(names, len(names)):
                cluster.start(name)
                time.sleep(stage.random.choice([0, 0, 0.5]))
        cluster.settle()
        stage.expect_whole("S13")
        cluster.stop(*everyone, how=signal.SIGTERM)
    for name in everyone:
        cluster.start(name)


@episode(4, "V19", "V19")
def killed_beside_a_dead_coordinator(stage: Stage) -> None:
    """It makes a majority again at once on its own disk, and never on an older one."""
    cluster = stage.cluster
    if len(cluster.coordinators) != 3:
        raise Skip
    dead, *others = stage.random.sample(cluster.coordinators, 3)
    with cluster.killed(dead):
        for _ in range(2):
            time.sleep(3.5)
            with cluster.killed(stage.one_of(*others)):
                stage.counts["coordinators killed beside a dead one"] += 1
        time.sleep(6)  # a longer wait than is allowed, if only the third's return ends it
        if stage.one_of("its own disk", "then an old one") == "then an old one":
            with cluster.frozen(name := stage.one_of(*others)):
                time.sleep(0.05)
                cluster.copy_disk(name, "spare")
            time.sleep(1.5)
            with cluster.killed(name):
                cluster.copy_disk("spare", name)
            stage.hold_outage()
