"""A disk spoils one in three of the blocks that it is given, and is suspect. Its partner is stopped for a while.

Must hold (protocol, rule 22): it goes on taking writes, and every one that it acknowledges can be read.
"""

from disks import *

cluster = cluster_on_disks(2, faulty=["server-1"], limit_s=120)
client = Client(cluster, 256, timeout_s=20)
client.rot("server-1", range(128))
client.check()
if not wait_for(lambda: "disk-suspect" in cluster.warnings(), 30):
    sys.exit("set-up failed: the disk is not suspect")
client.each(client.write)
if not wait_for(lambda: "disk-failing" not in cluster.warnings(), 30):
    sys.exit("set-up failed: the disk counts as failing")
cluster.stop("server-0", how=signal.SIGTERM)
cluster.disks["server-1"].fail("write", "flip", file="/blocks", marked=True, one_in=3)
saved, seen = client.each(client.write, seconds=60)["written"], client.check()
spoiled = cluster.disks["server-1"].heal()
verdict(
    spoiled > 0 and saved == 256 and not failures(seen),
    f"{saved} of 256 writes were acknowledged, and {spoiled} spoiled: {dict(seen)}",
)
