"""A coordinator's syncs hang for good. Later another coordinator is stopped, as for an upgrade, and a server dies.

Usage: SCRIPT BINARY [leader|follower]. Exit 0 if `status` warns within 15 s of a change that the hung disk did not take.
"""

import signal
import sys
import time

from disks import Client, Cluster, verdict, wait_for

with Cluster(faulty=[f"coordinator-{k}" for k in range(3)]) as cluster:
    client, leader = Client(cluster, blocks=512, timeout_s=15), cluster.leader()
    followers = [name for name in cluster.coordinators if name != leader]
    disk = cluster.disks[followers[0] if "follower" in sys.argv[2:] else leader]
    disk.fail("sync", "hang")
    cluster.run("volume", "create", "another", "--size", "1GiB")
    time.sleep(5)
    if wait_for(cluster.warnings, 10):
        verdict(disk.struck(), f"status warns: {cluster.health()}")
    print(f"status {cluster.health()}; {[it['state'] for it in cluster.ask('status')['coordinators']]}")
    cluster.stop(followers[1], how=signal.SIGTERM)
    with client.load() as seen:
        cluster.stop("server-0")
        time.sleep(7)
    print(
        f"calls {dict(seen)}; status {cluster.health()}; {[it['state'] for it in cluster.ask('status')['coordinators']]}"
    )
    verdict(False, f"no warning of the hung disk, and the longest call then took {client.longest_wait:.1f} s")
