"""A disk spoils every block that it is given, and `status` says `disk-failing`. Its old blocks read well.
The spoiled blocks are discarded, and its server is restarted. Later its partner is stopped for a while.

Must hold (docs/health.md; protocol, rule 22): the disk acknowledges no write alone, so all blocks read once the partner is back.
The control does not restart the server.
"""

from disks import *

IS_CONTROL = sys.argv[-1] == "control"
cluster = cluster_on_disks(2, faulty=["server-1"], limit_s=120)
client = Client(cluster, 1024, timeout_s=2)
spoiled, later = range(0, 1024, 32), range(1, 1024, 32)
cluster.disks["server-1"].fail("write", "flip", file="/blocks", marked=True)
for block in spoiled:
    client.write(block)
client.check(spoiled)
if not wait_for(lambda: "disk-failing" in cluster.warnings(), 10):
    sys.exit("set-up failed: the disk does not count as failing")
for block in spoiled:
    if client.library.onecopy_discard(client.volume, ctypes.c_uint64(block), ctypes.c_uint64(block + 1)):
        sys.exit("set-up failed: a discard failed")
if not IS_CONTROL:
    cluster.stop("server-1", how=signal.SIGTERM)
    cluster.start("server-1")
time.sleep(10)
cluster.stop("server-0", how=signal.SIGTERM)
saved, health = client.each(client.write, later)["written"], cluster.health()
cluster.start("server-0")
time.sleep(3)
seen = client.check(later)
verdict(
    not failures(seen), f"{saved} of 32 writes were acknowledged ({health}); with both servers up: {dict(seen)}"
)
