"""A server misses a snapshot's deletion, and returns after a clone was made. No disk has any fault.

Must hold: `status` does not warn of `disk-errors`. With `control` no clone is made.
"""

from blocks import *

BLOCKS = 4096
cluster = Cluster(2)
cluster.boot(size=f"{BLOCKS * BLOCK}B")
fill("v", range(BLOCKS), 1)
cluster.run("snapshot", "create", "v@monday")
cluster.run("snapshot", "create", "v@tuesday")
fill("v", range(BLOCKS), 2)
cluster.stop("server-1")
cluster.run("snapshot", "delete", "v@tuesday", "--yes")
if not IS_CONTROL:
    cluster.run("volume", "clone", "v@monday", "clone")
cluster.start("server-1")
cluster.settle(120) or sys.exit("set-up failed: the server has not caught up")
time.sleep(2)
codes = [it["code"] for it in cluster.status()["warnings"]]
verdict("disk-errors" not in codes, f"the warnings are {codes}")
