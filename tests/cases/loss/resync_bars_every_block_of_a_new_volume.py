"""With no fault, the resync after an upgrade from 0.2.0 must copy the writes that the mirror had missed.

Run as `SCRIPT BINARY OLD_BINARY`, with release 0.2.0.
Steps: while server 1 is down, the cluster's one full volume is deleted, and another is filled. All are stopped with SIGTERM, upgraded,
and started on their own disks.
Must hold: a write that 0.2.0 had stored on one disk only "is copied on its CRC alone" (docs/disk-format.md), so every block can be read.
With `control` the first volume stays.
"""

from spoiling import *

BLOCKS = 8192
cluster = Cluster(2, binary=Path(sys.argv[2]).resolve())
cluster.boot(["old", "v"])
cluster.load("write", 0, BLOCKS, volume="old")
cluster.stop("server-1", how=signal.SIGTERM)
if not IS_CONTROL:
    cluster.run("volume", "delete", "old", "--yes")
if cluster.load("write", 0, BLOCKS)["done"] != BLOCKS:
    sys.exit("set-up failed: a write was refused")
time.sleep(1)
cluster.stop("server-0", how=signal.SIGTERM)
cluster.stop(*cluster.coordinators, how=signal.SIGTERM)

cluster.binary = BINARY
cluster.start(*cluster.coordinators, *cluster.servers)
cluster.settle(20)
print("status:", cluster.health())
read = sum((cluster.load("read", first, first + 1024, threads=512) for first in range(0, BLOCKS, 1024)), Counter())
right = read["done"] - read["wrong"]
verdict(right == BLOCKS, f"{BLOCKS - right} of {BLOCKS} intact blocks cannot be read")
