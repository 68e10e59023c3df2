"""After an accepted loss, a clone shows blocks that the original wrote after the clone's snapshot.

`v@monday` has a clone. `v@tuesday` keeps its blocks, and `v@wednesday` later ones. A copy is made of one server's
directory, and then `v@tuesday` is deleted. Both disks are lost, and the cluster goes on with the copy. That has Monday's
bytes only under the id that is gone, so the clone takes the next keep that it finds.

Must hold (CL2, CL4): the clone reads as before, or its reads fail. The control deletes no snapshot.
With `tiers` the servers have two. With `store`, only the copy's `blocks` is put back, into the directory of today.
"""

from blocks import *

BLOCKS = 256
signal.alarm(200)
cluster = Cluster(2, flash_cache="1MiB" if "tiers" in sys.argv else None)
cluster.boot(size=f"{BLOCKS * BLOCK}B")
fill("v", range(BLOCKS), 1)
cluster.run("snapshot", "create", "v@monday")
cluster.run("volume", "clone", "v@monday", "clone")
for generation, name in (2, "v@tuesday"), (3, "v@wednesday"):
    cluster.run("snapshot", "create", name)
    fill("v", range(BLOCKS), generation)

cluster.stop("server-1", how=signal.SIGTERM)
sh("cp", "-a", "--sparse=always", DIR / "server-1", DIR / "copy")
cluster.start("server-1")
cluster.settle(60) or sys.exit("set-up failed: the mirror did not return")
if not IS_CONTROL:
    show("snapshot", "delete", "v@tuesday", "--yes")
contents("clone") == {1: BLOCKS} or sys.exit("set-up failed: the clone is not whole")

cluster.stop(*cluster.servers)
shutil.rmtree(DIR / "server-0")
if "store" in sys.argv:
    (DIR / "copy/blocks").rename(DIR / "server-1/blocks")
else:
    shutil.rmtree(DIR / "server-1")
    (DIR / "copy").rename(DIR / "server-1")
cluster.start("server-1")
declare = ("declare-lost", 0, "--accept-data-loss", "--yes")
wait_for(lambda: not prelude.oc(*declare).returncode, 30, 1) or sys.exit("set-up failed: " + prelude.oc(*declare).text)
cluster.start("server-0")


def serves():
    if "disk-behind" in (warnings := cluster.warnings()):
        show("accept-loss", 1, "--yes")
    return not {"not-serving", "unprotected"} & set(warnings)


wait_for(serves, 60, 1) or sys.exit(f"set-up failed: {cluster.warnings()}")

seen = contents("clone")
verdict(not {0, 2, 3, "foreign"} & set(seen), f"the clone, which had generation 1, reads {seen}")
