"""Both of a replica's disks have a bad sector under one block. Its source has the block, and overwrites it.

Must hold: the round succeeds, and the promoted volume is whole.
With `control` only one disk has the bad sector. It needs libfuse3-dev.
"""

from collections import Counter
from pathlib import Path

from disks import Disk
from two_sites import *

BLOCKS, VICTIM = 64, 5
a, b = Site("A", 1, servers=2), Site("B", 2, servers=2, boot=False)
disks = [Disk(Path(b.dir) / name) for name in b.servers]
b.boot()
load(a, "db", BLOCKS, 1)
a.must("volume", "replicate", "db", "--to", b.file)
for disk in disks[: 1 if IS_CONTROL else 2]:
    at = (disk.backing / "blocks").read_bytes().index(stamp(VICTIM, 1))
    disk.fail("read", "eio", file="/blocks", span=range(at, at + BLOCK))
fill(a, "db", range(BLOCKS), 2)
status = a.show("volume", "replicate", "db", "--to", b.file).returncode
a.lose()
b.show("volume", "promote", "db")
seen = dict(Counter(contents(b, "db")))
verdict(not status and seen == {2: BLOCKS}, f"the round exits {status}, and the promoted volume reads {seen}")
