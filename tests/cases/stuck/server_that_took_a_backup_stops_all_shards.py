"""coordinators.md's remedy for `other-history` is to put the coordinators' latest directories back.

Steps: server 0 is down when the coordinators are backed up. By mistake everything is later started on that backup, whose map only
server 0 accepts. It serves nothing. The latest directories are put back.
Nothing but the operator can tell that from a start on a backup, so the shards wait.
Must hold: `status` names a command after which every block is served, as servers 1 and 2 have them all, and the cluster is healthy."""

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
cluster.start(*coordinators, *cluster.servers)
assert wait_for(lambda: "other-history" in cluster.warnings(), 30), "set-up failed"
time.sleep(3)
cluster.stop(*coordinators, *cluster.servers, how=signal.SIGTERM)
swap()
cluster.start(*coordinators, *cluster.servers)
assert wait_for(lambda: not cluster.runs("server-0"), 30), "set-up failed: server 0 did not refuse the map"


def advice() -> list[str]:
    awaited = (it for it in cluster.status().get("warnings", []) if it["code"] == "server-awaited")
    return [word for it in awaited for word in re.search("`onecopy (.*?)`", it["cause"])[1].split()]


if not wait_for(lambda: "--accept-data-loss" in advice(), 30):
    verdict(False, f"status advises {advice()}, which is refused")
cluster.run(*advice(), "--yes")
(cluster.dir / "server-0").rename(cluster.dir / "server-0.kept")
cluster.start("server-0")
is_settled = cluster.settle(60)
client.connect()
seen = client.check(seconds=8)
verdict(is_settled and seen == {"right": 512}, f"after that advice: {dict(seen)}, {cluster.health()}")
