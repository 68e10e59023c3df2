"""Writes to server 0's record of the map hang, while its blocks are served as usual. Then its partner is killed.

Usage: SCRIPT BINARY. Exit 0 if calls go on within 5 s, or `status` had warned before the kill.
"""

import time

from disks import Client, Cluster, failures, verdict

with Cluster(faulty=["server-0"]) as cluster:
    client = Client(cluster, blocks=512, timeout_s=30)
    cluster.disks["server-0"].fail("write", "hang", file="/map*")
    cluster.run("volume", "create", "another", "--size", "1GiB")
    time.sleep(10)
    warnings = cluster.warnings()
    print(f"before the kill: {cluster.health()}")
    with client.load() as seen:
        cluster.stop("server-1")
        time.sleep(7)
    print(f"calls {dict(seen)}; status {cluster.health()}")
    verdict(
        warnings or not failures(seen) and client.longest_wait < 5, f"the longest call took {client.longest_wait:.1f} s"
    )
