"""A snapshot that is deleted while a mirror is down costs an idle clone its blocks, if the survivor is then lost.

The clone, both snapshots and every write of the original are on both disks. The mirror goes down, the later snapshot is
deleted, and the survivor's disk is lost. The mirror returns with every byte that the clone inherits, and erases them.
Must hold (G15, SN11): an accepted loss costs only the writes that no other disk has, so the clone reads as before.
The control deletes the snapshot before the mirror goes down.
Usage: SCRIPT BINARY [control]
"""

from blocks import *

BLOCKS = 256
signal.alarm(110)
cluster = Cluster(2)
cluster.boot(volumes=("v", "other"), size=f"{BLOCKS * BLOCK}B")
fill("v", range(BLOCKS), 1)
cluster.run("snapshot", "create", "v@monday")
cluster.run("volume", "clone", "v@monday", "clone")
cluster.run("snapshot", "create", "v@tuesday")
fill("v", range(BLOCKS), 2)

if IS_CONTROL:
    show("snapshot", "delete", "v@tuesday", "--yes")
cluster.stop("server-1", how=signal.SIGTERM)
if not IS_CONTROL:
    show("snapshot", "delete", "v@tuesday", "--yes")
fill("other", range(BLOCKS), 3)  # what the loss may cost
assert contents("clone") == {1: BLOCKS}, "set-up failed"

cluster.stop("server-0")
shutil.rmtree("server-0")
cluster.start("server-1")
declare = ("declare-lost", 0, "--accept-data-loss", "--yes")
assert wait_for(lambda: not prelude.oc(*declare).returncode, 30, 1), "set-up failed"
cluster.start("server-0")
assert cluster.settle(40), "set-up failed"

seen = contents("clone")
show("lost-blocks")
show("recover", "clone")
verdict(seen == {1: BLOCKS}, f"the original reads {contents('v')}, and the clone, which had generation 1, {seen}")
