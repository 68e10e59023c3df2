"""As 1054's second form, but the failing disk's shards have moved away, as they do by themselves from a suspect disk.
Must hold: `recover v --restore-from 1 --yes` is refused, or every block has its acknowledged bytes once the disk reads again.
With `control` the command is not run."""

from disks import *

cluster = cluster_on_disks(3, faulty=["server-0"], limit_s=220)
client = Client(cluster, 512, timeout_s=5)
cluster.stop("server-1", how=signal.SIGTERM)
assert client.each(client.write)["written"] == 512, "set-up failed"
cluster.disks["server-0"].fail("read", "flip", file="/blocks", marked=True)
cluster.start("server-1")
assert wait_for(lambda: cluster.ask("status")["damage"]["lost_blocks"], 30), "set-up failed"
cluster.run("drain", 0)  # only to be quicker
time.sleep(3)
assert wait_for(lambda: not cluster.ask("status")["shards"]["moving"], 100), "set-up failed"
time.sleep(8)
damage = cluster.ask("status")["damage"]
print({key: damage[key] for key in ("lost_blocks", "failing_disks", "suspect_disks")}, cluster.warnings())
if sys.argv[-1] != "control":
    done = cluster.run("recover", "v", "--restore-from", 1, "--accept-data-loss", "--yes", check=False)
    print("it exits", done.returncode, done.stdout[:200], done.stderr[:300])
cluster.disks["server-0"].heal()
time.sleep(10)
seen = client.check()
verdict(not failures(seen), f"once the disk reads again: {dict(seen)}")
