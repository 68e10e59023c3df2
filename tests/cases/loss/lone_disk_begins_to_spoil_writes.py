"""A disk that has never failed is alone, and begins to spoil the blocks that it is given.
With `under-way` it is suspect, and its partner dies while the writes wait for that.

Must hold: every write that is acknowledged can be read."""

from disks import *

cluster = cluster_on_disks(2, faulty=["server-1"], limit_s=120)
client = Client(cluster, 256, timeout_s=5)
if "under-way" in sys.argv:
    client.rot("server-1", range(128))
    client.check()
    assert wait_for(lambda: "disk-suspect" in cluster.warnings(), 30), "set-up failed"
    client.each(client.write)
    assert wait_for(lambda: not {"disk-failing", "disk-rereading"} & set(cluster.warnings()), 30), "set-up failed"
    assert wait_for(lambda: cluster.ask("status")["servers"][1]["leads"] == 128, 60), "set-up failed"
    cluster.processes["server-0"].send_signal(signal.SIGSTOP)
else:
    cluster.stop("server-0", how=signal.SIGTERM)
blocks, times = range(0, 256, 8), 1 if "under-way" in sys.argv else 4
cluster.disks["server-1"].fail("write", "flip", file="/blocks", marked=True, times=times)
for batch in [blocks] if "under-way" in sys.argv else [[block] for block in blocks]:
    client.each(client.write, batch)
assert cluster.disks["server-1"].heal(), "set-up failed"
seen = client.check(block for block in blocks if client.acknowledged[block] == client.tried[block])
verdict(not failures(seen), f"the acknowledged writes: {dict(seen)}")
