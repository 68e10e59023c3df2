"""A write in place finds no space, as on a full btrfs. Here only those of both servers' `map.known` do.

Must hold: both servers go on serving reads, and take the new map once there is room."""

from disks import *

cluster = cluster_on_disks(2, faulty=["server-0", "server-1"], limit_s=120)
client, disks = Client(cluster, 64), cluster.disks.values()
for disk in disks:
    disk.fail("write", "enospc", file="/map.known")
cluster.run("volume", "create", "later", "--size", "1MiB")
assert wait_for(lambda: all(disk.struck() for disk in disks), 30), "set-up failed"
# By now the leases from before have run out.
time.sleep(3)
if ended := [name for name in cluster.servers if not cluster.runs(name)]:
    verdict(False, cluster.last_words(ended[0]))
seen = client.check()
for disk in disks:
    disk.heal()
has_volume = wait_for(lambda: not cluster.run("read", "later", 0, check=False).returncode, 30)
seen += client.each(client.write) + client.check()
verdict(has_volume and not failures(seen), f"the new volume is served: {has_volume}; the old one: {dict(seen)}")
