"""A server returns with a disk from before a snapshot was deleted, and its partner is sound.

Its start stores the keeps that a clone lacks there as missing (3603). The resync must replace them all.
Must hold (CL2): no block is lost, and the clone is whole on that server alone. With `tiers` the servers have two.
"""

from blocks import *

BLOCKS = 256
signal.alarm(200)
cluster = Cluster(2, flash_cache="1MiB" if "tiers" in sys.argv else None)
cluster.boot(size=f"{BLOCKS * BLOCK}B")
fill("v", range(BLOCKS), 1)
cluster.run("snapshot", "create", "v@monday")
for generation, name in (2, "v@tuesday"), (3, "v@wednesday"):
    cluster.run("snapshot", "create", name)
    fill("v", range(BLOCKS), generation)

cluster.stop("server-1", how=signal.SIGTERM)
cluster.run("snapshot", "delete", "v@tuesday", "--yes")
cluster.run("volume", "clone", "v@monday", "clone")
cluster.start("server-1")
is_settled = cluster.settle(60)
"missed a snapshot's deletion" in (DIR / "server-1.log").read_text() or sys.exit("set-up failed: no fold was missed")

cluster.stop("server-0", how=signal.SIGTERM)
seen = contents("clone")
verdict(is_settled and seen == {1: BLOCKS}, f"settled: {is_settled}, and the clone reads {seen}")
