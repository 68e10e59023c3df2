"""A disk fails every read of a block, though its bookkeeping reads, and `status` says `disk-failing`. Its partner is then stopped for a while.

Must hold (docs/health.md; protocol, rule 22): the failing disk acknowledges no write alone, so all blocks read once the partner is back.
The control does not stop the partner.
"""

from disks import *

IS_CONTROL = sys.argv[-1] == "control"
cluster = cluster_on_disks(2, faulty=["server-1"], limit_s=105)
client = Client(cluster, 64, timeout_s=2)
cluster.disks["server-1"].fail("read", "eio", file="/blocks", marked=True)
client.check()
if not wait_for(lambda: "disk-failing" in cluster.warnings(), 10):
    sys.exit("set-up failed: the disk does not count as failing")
IS_CONTROL or cluster.stop("server-0", how=signal.SIGTERM)
time.sleep(4)
saved, health = client.each(client.write, range(32))["written"], cluster.health()
print("`the disk reads well again` was logged", cluster.log("server-1").count("reads well again"), "times")
IS_CONTROL or cluster.start("server-0")
time.sleep(3)
seen = client.check(range(32))
verdict(
    not failures(seen), f"{saved} of 32 writes were acknowledged ({health}); with both servers up: {dict(seen)}"
)
