"""The episode in which snapshots are taken, read and deleted under load and faults, and the judge of what they hold."""

import random
import threading
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache

from exports import is_stale, page_of
from record import MAIN, OK, OUTCOME_UNKNOWN, OWNED, PENDING, SECOND, UPDATE, WRITE, Call, Failure, Place, Snapshot
from stage import BLOCK, EPISODES, Stage, episode

VOLUMES = {"main": MAIN, "owned": OWNED}
FAULTS = (
    *("storm", "kill", "kill_again_and_again", "freeze", "cut", "half_done", "half_cut", "missed_writes"),
    *("empty_disk", "old_disk", "with_the_leader", "survivor_fails", "blackout", "power_cut", "add", "drain"),
)
MOST_AT_ONCE = 3


@cache
def checksum(place: Place, value: int) -> int:
    return zlib.crc32(page_of(place[1], value, place[0]))


def flaws(snapshot: Snapshot, blocks: dict[Place, list[Call]]) -> Iterator[Failure]:
    """Its moment is no earlier than its command, nor than the start of any write that it holds."""

    def flaw(promise: str, place: Place, text: str) -> Failure:
        value = snapshot.pages[place][0]
        return Failure([snapshot.promise or promise], snapshot.start, f"{value:x} in {place} of {snapshot.name} {text}")

    moment = snapshot.start
    for place, (value, crc) in snapshot.pages.items():
        write = next((c for c in blocks[place] if c.value == value and WRITE <= c.kind <= UPDATE), None)
        if crc != checksum(place, value):
            yield flaw("SN3", place, "is torn")
        elif value and not (write and write.start < snapshot.end and write.status in (OK, OUTCOME_UNKNOWN, PENDING)):
            yield flaw("SN3", place, f"had not been written by {snapshot.end / SECOND:.6f}: {write}")
        elif write:
            moment = max(moment, write.start)
    for place, (value, _) in snapshot.pages.items():
        if is_stale(value, blocks[place], snapshot.start):
            yield flaw("SN1", place, f"was replaced before the command, at {snapshot.start / SECOND:.6f}")
        elif is_stale(value, blocks[place], moment):
            yield flaw("SN2", place, f"was replaced before {moment / SECOND:.6f}, when a write that it holds began")


def exported(stage: Stage, name: str, number: int, promise: str, *flags: object) -> dict[Place, tuple[int, int]]:
    pages, image = {}, stage.home / "snapshot"
    stage.insist("volume", "export", name, image, "--raw", *flags, promise=promise)
    with open(image, "rb") as file:
        for block, page in enumerate(iter(lambda: file.read(BLOCK), b"")):
            pages[number, block] = int.from_bytes(page[:8], "little"), zlib.crc32(page)
    image.unlink()
    return pages


def pages_of(stage: Stage, name: str, volumes: dict[str, int]) -> dict[Place, tuple[int, int]]:
    pages: dict[Place, tuple[int, int]] = {}
    for volume, number in volumes.items():
        pages |= exported(stage, f"{volume}@{name}", number, "SN3")
    return pages


def delete(stage: Stage, name: str, volumes: dict[str, int]) -> None:
    for volume in volumes:
        stage.insist("snapshot", "delete", f"{volume}@{name}", "--yes", done="no snapshot", promise="SN3")


def take(stage: Stage, volumes: dict[str, int] = VOLUMES) -> Snapshot | None:
    """One that a fault has stopped is deleted, whatever state it is in."""
    name, start = f"at{time.monotonic_ns()}", time.monotonic_ns()
    code = stage.cluster.run("snapshot", "create", *(f"{volume}@{name}" for volume in volumes))[0]
    end = time.monotonic_ns()
    if code:
        stage.counts["snapshots that failed"] += 1
        delete(stage, name, volumes)
        return None
    stage.snapshots.append(snapshot := Snapshot(name, start, end, pages_of(stage, name, volumes)))
    stage.counts.update({"snapshots": 1, "blocks of snapshots": len(snapshot.pages)})
    return snapshot


def reread_and_delete(stage: Stage, snapshot: Snapshot, volumes: dict[str, int] = VOLUMES) -> None:
    pages = pages_of(stage, snapshot.name, volumes)
    stage.counts["snapshots read again"] += 1
    if changed := [place for place, page in snapshot.pages.items() if pages.get(place) != page]:
        stage.fail("SN3", f"{len(changed)} blocks of {snapshot.name} have changed, such as {changed[:3]}")
    delete(stage, snapshot.name, volumes)


@episode(6, "")
def snapshots(stage: Stage) -> None:
    """Of two volumes at one moment, one after another while another episode plays. They are deleted in any order."""
    dice, over, kept = random.Random(stage.random.random()), threading.Event(), list[Snapshot]()

    def take_and_delete() -> None:
        while not over.wait(dice.uniform(0, 0.5)):
            if snapshot := take(stage):
                kept.append(snapshot)
            if len(kept) > MOST_AT_ONCE:
                reread_and_delete(stage, kept.pop(dice.randrange(len(kept))))

    with ThreadPoolExecutor(1) as pool:
        task = pool.submit(take_and_delete)
        try:
            time.sleep(stage.random.uniform(0, 2))
            for _ in range(2):
                EPISODES[stage.one_of(*FAULTS)].play(stage)
                stage.cluster.settle_for_good()
        finally:
            over.set()
            task.result()
            for snapshot in dice.sample(kept, len(kept)):
                reread_and_delete(stage, snapshot)
