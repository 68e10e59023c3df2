"""A disk fails every read, and `status` says so. Its sound partner is killed and starts again, with every write.

Must hold (docs/health.md): the failing disk "leaves the lead to one that has restarted", and so is never the only copy in sync.
The control restarts nothing.
"""

from disks import *

cluster = cluster_on_disks(2, faulty=["server-1"], limit_s=60)
client = Client(cluster, 256, timeout_s=2)
cluster.disks["server-1"].fail("read", "eio", file="/blocks")
client.check()
if not wait_for(lambda: "disk-failing" in cluster.warnings(), 10):
    sys.exit("set-up failed: the disk does not count as failing")
time.sleep(2)
before = len(cluster.log("server-1"))
if sys.argv[-1] != "control":
    cluster.stop("server-0"), time.sleep(1.5), cluster.start("server-0")
time.sleep(2.5)
alone = set(re.findall(r"new members shard=(\d+) term=\d+ primary=1\n", cluster.log("server-1")[before:]))
print(re.findall(r"new members shard=[01] .*", cluster.log("server-1")[before:]))
verdict(not alone, f"the failing disk became the only copy in sync of {len(alone)} shards")
