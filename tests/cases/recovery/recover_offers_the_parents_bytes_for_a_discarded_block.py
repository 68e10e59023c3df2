"""For an undecided write over a block that a clone had discarded, `recover` offers the parent's bytes as the earlier ones.

The blocks are discarded, and read as zeros. The mirror is killed just after they are written again, and the survivor's
disk is lost later. Must hold (operations, "What a shard goes on with"): "`recover` offers both that write and what the
block held before, and `--zeros` is for a block that was empty". The control does the same in a plain volume.
Usage: SCRIPT BINARY [control]
"""

from blocks import *

BLOCKS, NAME = 8192, "plain" if IS_CONTROL else "clone"
VICTIMS = range(0, BLOCKS, 128)
signal.alarm(115)
cluster = Cluster(2, sync_latency="5ms")
cluster.boot(volumes=("v", "plain", "other"), size=f"{BLOCKS * BLOCK}B")
for name in ("v", "plain"):
    fill(name, range(BLOCKS), 1)
cluster.run("snapshot", "create", "v@s")
cluster.run("volume", "clone", "v@s", "clone")
node = Node()
volume = node.open(NAME)
assert {volume.discard(block, block + 1) for block in VICTIMS} == {"ok"}, "set-up failed"
fill(NAME, range(1, BLOCKS, 2), 2)  # so the discards are long committed
volume.scan(range(0, BLOCKS, 16))
time.sleep(2)

assert set(volume.fill(VICTIMS, 2)) == {"ok"}, "set-up failed"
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

lost = [it["block"] for it in cluster.ask("recover", NAME, "--save", "saved")["blocks"]]
assert lost and set(lost) <= set(VICTIMS), "set-up failed: no write is undecided"
saved = {path.read_bytes() for path in Path("saved").iterdir()}
offered = sum(page(block, 1) in saved for block in lost)
verdict(not offered, f"it offers bytes from before the discard for {offered} of {len(lost)} undecided blocks, all of which were empty")
