"""coordinators.md's remedy for `other-history` is to put the coordinators' latest directories back.

Steps: server 0 is down when the coordinators are backed up. By mistake everything is later started on that backup, whose map only
server 0 accepts. It serves nothing. The latest directories are put back.
Must hold: every block is served again, as servers 1 and 2 have them all.
With `control` server 0 stays down during the mistake."""

from disks import *

cluster = cluster_on_disks(3, limit_s=200)
client, coordinators = Client(cluster, 512, timeout_s=3), cluster.coordinators

def swap() -> None:
    for it in coordinators:
        for old, new in (("", ".x"), (".other", ""), (".x", ".other")):
            (cluster.dir / (it + old)).rename(cluster.dir / (it + new))

cluster.stop("server-0", how=signal.SIGTERM)
time.sleep(2)
for it in coordinators:
    shutil.copytree(cluster.dir / it, cluster.dir / f"{it}.other")
cluster.run("volume", "create", "later", "--size", "1MiB")
assert client.each(client.write)["written"] == 512, "set-up failed"
cluster.stop(*coordinators, *cluster.servers, how=signal.SIGTERM)
swap()
cluster.start(*coordinators, *cluster.servers[sys.argv[-1] == "control" :])
assert wait_for(lambda: "other-history" in cluster.warnings(), 30), "set-up failed"
time.sleep(3)
cluster.stop(*coordinators, *cluster.servers, how=signal.SIGTERM)
swap()
cluster.start(*coordinators, *cluster.servers)
cluster.settle(10)
client.connect()
seen = client.check(seconds=8)
verdict(not failures(seen), f"on the latest directories: {dict(seen)}")
