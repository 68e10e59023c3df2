"""As 1054, but only one stretch of the disk reads wrongly, and new blocks come back well. So it is suspect, and not failing.
Must hold: `recover v --restore-from 1 --yes` is refused, or every block has its acknowledged bytes once the disk reads again."""

from disks import *

cluster = cluster_on_disks(2, faulty=["server-0"], limit_s=150)
client = Client(cluster, 64, timeout_s=5)
cluster.stop("server-1", how=signal.SIGTERM)
assert client.each(client.write, range(64))["written"] == 64, "set-up failed"
slots = [at for (_, it), found in places(cluster.data("server-0")).items() if it == 2 for _, at in found]
cluster.disks["server-0"].fail("read", "flip", file="/blocks", span=range(min(slots), max(slots) + BLOCK))
cluster.start("server-1")
assert wait_for(lambda: cluster.ask("status")["damage"]["lost_blocks"] >= 64, 30), "set-up failed"
client.tried += [0] * 32
client.acknowledged += [0] * 32
client.each(client.write, range(64, 96))
time.sleep(15)
print(cluster.warnings())
done = cluster.run("recover", "v", "--restore-from", 1, "--accept-data-loss", "--yes", check=False)
print("it exits", done.returncode, done.stdout[:200], done.stderr[:300])
cluster.disks["server-0"].heal()
time.sleep(10)
seen = client.check(range(64))
verdict(not failures(seen), f"once the disk reads again: {dict(seen)}")
