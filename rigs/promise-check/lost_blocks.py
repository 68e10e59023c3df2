"""The episodes in which blocks are lost, in volumes that the nodes do not use."""

import os
import time
from contextlib import ExitStack

from cluster import Broken
from stage import BLOCK, Stage, episode

NUMBER = 5  # of the block


def replace(stage: Stage, old: bytes, new: bytes) -> None:
    """Changes every stored copy, with the servers stopped so that none moves meanwhile."""
    cluster = stage.cluster
    with cluster.killed(*cluster.servers):
        for path in (path for name in cluster.servers for path in (cluster.data / name).rglob("blocks")):
            with open(path, "r+b", buffering=0) as file:
                for offset in range(0, path.stat().st_size, BLOCK):
                    if os.pread(file.fileno(), BLOCK, offset) == old:
                        os.pwrite(file.fileno(), new, offset)
                os.fsync(file.fileno())


def expect(stage: Stage, volume: str, page: bytes | None, promise: str) -> None:
    code, answer, message = stage.cluster.run("read", volume, NUMBER)
    stage.counts["reads of a lost block"] += page is None
    if (None if code else bytes.fromhex(answer["hex"])) != page:
        stage.fail(promise, f"block {NUMBER} of {volume} gives {message or answer['hex'][:32]}")


def strike(stage: Stage) -> None:
    with stage.fault(stage.one_of("kill", "term", "freeze", "cut"), stage.server()):
        time.sleep(stage.one_of(0, 2))
    time.sleep(2)


@episode(3, "")
def lost_block(stage: Stage) -> None:
    """Every disk misreads one block. An operator salvages its volume, gives the block up, and takes that back."""
    cluster, image, page = stage.cluster, stage.home / "image", stage.random.randbytes(BLOCK)
    misread = bytes([page[0] ^ 1]) + page[1:]
    image.write_bytes(bytes(NUMBER * BLOCK) + page)
    stage.insist("volume", "import", "frail", image, "--raw", "--size", f"{image.stat().st_size}B", done="exists")
    image.unlink()
    cluster.harmed.update(cluster.servers)
    replace(stage, page, misread)
    expect(stage, "frail", None, "G13")
    strike(stage)
    expect(stage, "frail", None, "G13")

    form = ["--raw"] * (stage.one_of("raw", "a backup") == "raw")
    cluster.run("volume", "export", "frail", image, "--salvage", *form)
    cluster.run("volume", "import", "salvaged", image, *form, "--size", f"{(NUMBER + 1) * BLOCK}B")
    image.unlink()
    strike(stage)
    expect(stage, "salvaged", None, "G13")
    stage.insist("recover", "salvaged", "--zeros", "--yes", promise="G13")
    expect(stage, "salvaged", bytes(BLOCK), "G13")
    stage.counts["salvaged copies"] += 1

    for name in cluster.servers:  # a restore refuses beside a suspect disk
        cluster.run("clear-suspect", name[1:])
    stage.insist("recover", "frail", "--zeros", "--yes", promise="G14")
    expect(stage, "frail", bytes(BLOCK), "G14")
    strike(stage)  # meanwhile the nodes' writes would take any place that was freed
    replace(stage, misread, page)
    stage.insist("recover", "frail", "--undo", "--yes", promise="G14")
    expect(stage, "frail", page, "G14")
    stage.counts["restores undone"] += 1
    for volume in ("frail", "salvaged"):
        stage.insist("volume", "delete", volume, "--yes", done="no volume")


def blocks_of(stage: Stage, volume: str) -> list[bytes]:
    stage.insist("volume", "export", volume, image := stage.home / "image", "--raw", promise="G15")
    data = image.read_bytes()
    image.unlink()
    return [data[at : at + BLOCK] for at in range(0, len(data), BLOCK)]


@episode(3, "G15")
def accepted_loss(stage: Stage) -> None:
    """A survivor takes an import alone, and is given up. The nodes rest while it is alone, so they must lose nothing."""
    cluster, image = stage.cluster, stage.home / "image"
    first, written = stage.server(), [stage.random.randbytes(BLOCK) for _ in range(1024)]
    survivor = stage.server(first)
    image.write_bytes(b"".join(written))
    stage.load("idle")
    time.sleep(3)  # for runs and batches to end
    with ExitStack() as away:
        with cluster.killed(first):
            stage.insist(
                "volume", "import", "risked", image, "--raw", "--size", f"{image.stat().st_size}B", done="exists"
            )
            away.enter_context(cluster.killed(survivor))
        image.unlink()
        stage.load("usual")
        time.sleep(stage.one_of(0, 3))
        stage.insist("declare-lost", survivor[1:], "--accept-data-loss", "--yes", promise="G15")
        kept = blocks_of(stage, "risked")
        if stage.one_of("as it was", "as it was", "empty") == "empty":
            cluster.erase(survivor)
    cluster.settle()
    stage.counts["blocks given up"] += kept.count(bytes(BLOCK))
    if any(page not in (true, bytes(BLOCK)) for page, true in zip(kept, written, strict=True)):
        stage.fail("G15", "a block has bytes that it never had")
    with cluster.killed(first):
        if blocks_of(stage, "risked") != kept:
            stage.fail("G15", "blocks have changed with the return of the server that was given up")
    stage.insist("volume", "delete", "risked", "--yes", done="no volume")


@episode(2, "G15")
def copies_across_a_loss(stage: Stage) -> None:
    """A loss sets blocks back, so neither a snapshot nor a backup from before it may be built on."""
    cluster, full, increment = stage.cluster, stage.home / "full.backup", stage.home / "increment.backup"
    stage.insist("volume", "create", "doubted", "--size", 64 * BLOCK, done="exists")
    stage.insist("snapshot", "create", "doubted@before", done="exists")
    stage.insist("volume", "export", "cold", full)
    accepted_loss(stage)
    for words in (
        ("volume", "export", "cold", increment, "--since", full),
        ("read", "doubted@before", 0),
        ("volume", "clone", "doubted@before", "doubted-clone"),
        ("snapshot", "rollback", "doubted@before", "--yes"),
    ):
        stage.counts["commands that a loss bars"] += 1
        if not cluster.run(*words)[0]:
            raise Broken(f"SN4: {words} succeeded after an accepted loss")
    full.unlink()
    stage.insist("snapshot", "delete", "doubted@before", "--yes", done="no snapshot")
    stage.insist("volume", "delete", "doubted", "--yes", done="no volume")
