"""Both disks have a bad sector under one block, which the newest snapshot needs.

Must hold: a rollback to an older, whole snapshot ends, and the volume reads as that snapshot. With `shrink`, a shrink
that cuts the block off ends instead. With `control` only one disk has the bad sector. It needs libfuse3-dev.
"""

from blocks import *
from disks import Disk

BLOCKS, FAULTY = 64, 5
cluster = Cluster(2)
cluster.disks = {name: Disk(DIR / name) for name in cluster.servers}
cluster.boot(size=f"{BLOCKS * BLOCK}B")
for generation, name in (1, "v@monday"), (2, "v@tuesday"):
    fill("v", range(BLOCKS), generation)
    cluster.run("snapshot", "create", name)
for disk in list(cluster.disks.values())[: 1 if IS_CONTROL else 2]:
    at = (disk.backing / "blocks").read_bytes().index(page(FAULTY, 2))
    disk.fail("read", "eio", file="/blocks", span=range(at, at + BLOCK))
if "shrink" in sys.argv:
    words, expected = ("volume", "resize", "v", "--size", f"{FAULTY * BLOCK}B"), {2: FAULTY}
else:
    words, expected = ("snapshot", "rollback", "v@monday"), {1: BLOCKS}
status = show(*words, "--yes").returncode
seen = contents("v")
verdict(not status and seen == expected, f"the {words[1]} exits {status}, and the volume reads {seen}")
