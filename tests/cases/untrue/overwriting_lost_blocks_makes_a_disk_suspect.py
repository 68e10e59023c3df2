"""Seven blocks have rotted on both disks. They are overwritten while slow reads of them are under way.

Must hold (docs/operations.md): a disk is suspect only from eight damaged blocks on, so neither is.
The control ends the reads before it overwrites the blocks.
"""

from disks import *

IS_CONTROL = sys.argv[-1] == "control"
cluster = cluster_on_disks(2, faulty=["server-0", "server-1"], limit_s=100)
reader, client = Client(cluster, 128), Client(cluster, 128)
lost = range(0, 112, 16)
for name in cluster.servers:
    client.rot(name, lost)
if client.check(lost)["read failed"] != len(lost) or "disk-suspect" in cluster.warnings():
    sys.exit(f"set-up failed: {cluster.health()}")
for disk in cluster.disks.values():
    IS_CONTROL or disk.fail("read", "hang", file="/blocks", marked=True)
threading.Thread(target=reader.check, args=[lost]).start()
time.sleep(0.5)
written = client.each(client.write, lost)["written"]
held = [disk.heal() for disk in cluster.disks.values()]
time.sleep(2)
verdict(
    "disk-suspect" not in cluster.warnings(),
    f"{written} lost blocks were overwritten while {held} reads were under way: {cluster.health()}",
)
