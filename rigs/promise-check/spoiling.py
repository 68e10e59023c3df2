"""The episodes in which a disk spoils blocks as it writes them, and reports success."""

import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import record
from cluster import HERE
from stage import MAGIC, Stage, episode


@contextmanager
def behind_faultfs(stage: Stage, name: str, promise: str) -> Iterator[Path]:
    """Gives the server's directory. At the end every block must be whole, and again once that is erased."""
    cluster = stage.cluster
    with ExitStack() as mount:
        with cluster.killed(name):
            cluster.copy_disk(name, "backing")
            mark = f'-DMARK="{MAGIC.decode()}"'
            directory = mount.enter_context(cluster.mounted(HERE / "faultfs.c", "backing", name, mark))
        cluster.harmed.add(name)
        cluster.settle()
        yield directory
        cluster.run("clear-suspect", name[1:])  # it is mended, so its shards need not move away and back
        cluster.settle()
        stage.expect_whole(promise)
        cluster.settle()
    cluster.erase(name)
    cluster.start(name)
    cluster.settle()
    stage.expect_whole(promise)


@contextmanager
def spoiling(stage: Stage, directory: Path, count: str) -> Iterator[None]:
    """Only the writes of the nodes' blocks are spoiled, and not those of the store's journal."""
    effect, one_in = stage.one_of("lose", "flip"), stage.one_of(1, 2, 5, 30)
    stage.cluster.note(f"the disk of {directory.name} gets: {effect} one write in {one_in}")
    os.setxattr(directory, "user.fault", f"write {effect} *blocks 0 {2**60} -1 {one_in} 1".encode())
    yield
    stage.counts[count] += (struck := int(os.getxattr(directory, "user.fault")))
    os.setxattr(directory, "user.fault", b"")
    stage.cluster.note(f"the disk of {directory.name} is well, after {struck} spoiled writes")


@episode(4, "P2 G11")
def lone_disk_spoils(stage: Stage) -> None:
    """A disk begins to spoil writes while a partner is down, and may crash as well. No call may fail meanwhile."""
    cluster, name = stage.cluster, stage.server()
    partner = stage.server(name)
    with behind_faultfs(stage, name, "G11") as directory:
        with cluster.killed(partner):
            time.sleep(2.5)  # for the failover
            with spoiling(stage, directory, "writes spoiled alone"):
                time.sleep(stage.one_of(0.3, 1.5, 3))
                if stage.one_of("it runs on", "it runs on", "it crashes") == "it crashes":
                    cluster.stop(name)
            cluster.start(name)
            time.sleep(stage.one_of(0, 2))


@episode(4, "P1 P2 G12")
def partner_fails_beside_a_spoiling_disk(stage: Stage) -> None:
    """Blocks whose good copy is on the partner cannot be read while that is away. Once it is back, all must be."""
    cluster, name = stage.cluster, stage.server()
    partner = stage.server(name)
    stage.errors.append(record.CORRUPT)
    with behind_faultfs(stage, name, "G12") as directory:
        with ExitStack() as away, spoiling(stage, directory, "writes spoiled as a partner failed"):
            with cluster.cut(partner, "s", ways=stage.one_of("in", "out")):  # so that many are under way
                time.sleep(stage.random.uniform(0.02, 0.3))
                away.enter_context(stage.fault(stage.one_of("kill", "kill", "freeze"), partner))
            time.sleep(stage.one_of(1, 3))
