"""For a clone's undecided write, `recover` does not offer what the block held before, so it passes for an empty block.

The mirror is killed just after some first writes of a clone's blocks, and the survivor's disk is lost later.
Must hold (operations, "What a shard goes on with"): "`recover` offers both that write and what the block held before,
and `--zeros` is for a block that was empty". All these blocks held data. The control writes a plain volume instead.
Usage: SCRIPT BINARY [control]
"""

from blocks import *

BLOCKS, NAME = 8192, "plain" if IS_CONTROL else "clone"
signal.alarm(115)
cluster = Cluster(2, sync_latency="5ms")
cluster.boot(volumes=("v", "plain", "other"), size=f"{BLOCKS * BLOCK}B")
for name in ("v", "plain"):
    fill(name, range(BLOCKS), 1)
cluster.run("snapshot", "create", "v@s")
cluster.run("volume", "clone", "v@s", "clone")
fill(NAME, range(1, BLOCKS, 2), 2)  # so the clone's markers are long committed; see 3105
node = Node()
volume = node.open(NAME)
volume.scan(range(0, BLOCKS, 16))
time.sleep(2)

assert set(volume.fill(range(0, BLOCKS, 128), 2)) == {"ok"}, "set-up failed"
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
assert lost, "set-up failed: no write is undecided"
saved = {path.read_bytes() for path in Path("saved").iterdir()}
offered = sum(page(block, 1) in saved for block in lost)
verdict(offered == len(lost), f"it offers the earlier bytes of {offered} of {len(lost)} undecided blocks")
