"""A volume has a clone and a replica, and shards are moving. Here they wait for a server that was added.

Must hold: the rounds leave no snapshots behind, as each later round walks them all again, and they use up the cluster's
4,096 places. `control` makes no clone.
"""

from two_sites import *

ROUNDS = 20
a, b = Site("A", 1, servers=3), Site("B", 2, servers=2, shards=16)
load(a, "db", 256, 1)
a.must("snapshot", "create", "db@monday")
IS_CONTROL or a.must("volume", "clone", "db@monday", "staging")
a.must("add-server", "127.0.1.4:7103")
seconds = []
for _ in range(ROUNDS):
    began = time.monotonic()
    a.must("volume", "replicate", "db", "--to", b.file)
    seconds.append(round(time.monotonic() - began, 1))
print("seconds for each round:", *seconds)
left = a.show("snapshot", "list").text.count("@.replicate-")
verdict(left <= 2, f"{ROUNDS} rounds left {left} snapshots in the source")
