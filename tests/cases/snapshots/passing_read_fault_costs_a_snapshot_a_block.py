"""A read fault of both disks that passes costs a snapshot a block for good.

Both disks fail the reads of one block for a while, and no stored byte is harmed. The volume overwrites that block
meanwhile, which frees its old bytes and keeps it for the snapshot as lost.

Must hold (SN3): once the disks read again, the snapshot is whole, whether the write has failed or not.
A server's log says why the write waits (4243). The control ends the fault before the write. It needs libfuse3-dev.
"""

from blocks import *
from disks import Disk

BLOCKS, FAULTY = 64, 5
signal.alarm(150)
cluster = Cluster(2)
cluster.disks = {name: Disk(DIR / name) for name in cluster.servers}
cluster.boot(size=f"{BLOCKS * BLOCK}B")
fill("v", range(BLOCKS), 1)
cluster.run("snapshot", "create", "v@good")

for disk in cluster.disks.values():
    at = (disk.backing / "blocks").read_bytes().find(page(FAULTY, 1))
    at >= 0 or sys.exit("set-up failed: the block is not on the disk")
    disk.fail("read", "eio", file="/blocks", span=range(at, at + BLOCK))
wait_for(lambda: contents("v", [FAULTY]) == {"corrupt": 1}, 30) or sys.exit("set-up failed: the block can be read")
for disk in cluster.disks.values() if IS_CONTROL else ():
    disk.heal()
if IS_CONTROL:
    wait_for(lambda: contents("v", [FAULTY]) == {1: 1}, 30)
print("the write:", dict(fill("v", [FAULTY], 2, may_fail=True)))
for disk in cluster.disks.values():
    disk.heal()

is_whole = wait_for(lambda: contents("v@good") == {1: BLOCKS}, 15, 1)
show("lost-blocks")
fill("v", [FAULTY], 3)
is_whole = is_whole and contents("v@good") == {1: BLOCKS}
told = sum((DIR / f"{name}.log").read_text().count(f'block {FAULTY} of "v" waits') for name in cluster.servers)
verdict(
    is_whole and (IS_CONTROL or told > 0),
    f"with sound disks the snapshot reads {contents('v@good')}, and lines of the logs that name the block: {told}",
)
