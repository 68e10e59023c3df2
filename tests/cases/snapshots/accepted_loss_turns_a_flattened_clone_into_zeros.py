"""After a flatten, an accepted loss turns all that a clone inherited into zeros, though the disk still has its parent.

A clone is flattened, and its parent stays. Then one disk of the pair is lost, and the other is put back from a copy
that was made just before the flatten. Nobody has written anything since that copy.
Must hold (G15, CL6, CL9): the loss costs only writes that no disk has, and a flatten changes none of the clone's bytes.
So each block reads as the parent's, or fails as lost. The control leaves the flatten out.
Usage: SCRIPT BINARY [control]
"""

from blocks import *

BLOCKS = 256
signal.alarm(110)
cluster = Cluster(2)
cluster.boot(size=f"{BLOCKS * BLOCK}B")
cluster.run("volume", "create", "other", "--size", "1MiB")
fill("v", range(BLOCKS), 1)
cluster.run("snapshot", "create", "v@s")
cluster.run("volume", "clone", "v@s", "clone")

cluster.stop("server-1", how=signal.SIGTERM)
sh("cp", "-a", "--sparse=always", "server-1", "copy")
cluster.start("server-1")
assert cluster.settle(), "set-up failed"

if not IS_CONTROL:
    show("volume", "flatten", "clone")
fill("other", range(128), 2)  # what the loss may cost
assert contents("clone") == {1: BLOCKS}, "set-up failed"

cluster.stop(*cluster.servers)
for name in cluster.servers:
    shutil.rmtree(name)
os.rename("copy", "server-1")
cluster.start("server-1")
declare = ("declare-lost", 0, "--accept-data-loss", "--yes")
assert wait_for(lambda: not prelude.oc(*declare).returncode, 30, 1), "set-up failed"
accept = ("accept-loss", 1, "--force", "--yes")
assert wait_for(lambda: not prelude.oc(*accept).returncode, 30, 1), "set-up failed"
cluster.start("server-0")
assert cluster.settle(40), "set-up failed"

show("lost-blocks")
seen = contents("clone")
verdict(set(seen) <= {1, "corrupt"}, f"the original reads {contents('v')}, and the clone {seen}, where 0 is zeros")
