"""An accepted loss takes keeps and a flatten's copies for undecided writes, so a clone that nobody wrote loses blocks.

The mirror is killed, and the survivor's disk is lost later. The mirror's disk has every byte that the clone inherits.

  keep     The kill comes just after some writes of the original were acknowledged.
  flatten  It comes during a flatten of the clone, whose parent stays.

Must hold (G15, CL2, CL6): the clone reads as before, as its bytes are the same whether or not those writes count.
The control lets the disks be idle for 2 s before the kill.
Usage: SCRIPT BINARY keep|flatten [control]
"""

from blocks import *

BLOCKS, IS_FLATTEN = 8192, sys.argv[2] == "flatten"
signal.alarm(115)
cluster = Cluster(2, sync_latency="5ms")
cluster.boot(volumes=("v", "other"), size=f"{BLOCKS * BLOCK}B")
fill("v", range(BLOCKS), 1)
cluster.run("snapshot", "create", "v@s")
cluster.run("volume", "clone", "v@s", "clone")
node = Node()
volume = node.open("v")
volume.scan(range(0, BLOCKS, 16))
time.sleep(1.5)

if IS_FLATTEN:
    flatten = begin("volume", "flatten", "clone")
    time.sleep(0.4)
    flatten.kill()
else:
    assert set(volume.fill(range(0, BLOCKS, 128), 2)) == {"ok"}, "set-up failed"
time.sleep(2 if IS_CONTROL else 0)
cluster.stop("server-1")
volume.close(), node.close()
fill("other", range(BLOCKS), 3)
cluster.stop("server-0")
shutil.rmtree("server-0")
cluster.start("server-1")
declare = ("declare-lost", 0, "--accept-data-loss", "--yes")
assert wait_for(lambda: not prelude.oc(*declare).returncode, 30, 1), "set-up failed"
cluster.start("server-0")
assert wait_for(lambda: not {"not-serving", "unprotected"} & set(cluster.warnings()), 40), "set-up failed"

for name in ("v", "clone"):
    show("recover", name, "--restore-from", 1, "--yes")
seen = contents("clone")
verdict(seen == {1: BLOCKS}, f"the original reads {contents('v')}, and the idle clone {seen}")
