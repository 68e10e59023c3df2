"""As case 809, but the volume is also grown before the loss. With `control` both servers are up for the shrink."""

from ops import *

BLOCKS, KEPT = 1024, 128


def resize(blocks):
    return show("volume", "resize", "v", "--size", f"{blocks * BLOCK}B", "--yes").returncode == 0


cluster = cluster_on_hosts(servers=2, shards=16)
oc("volume", "import", "v", "-", data=image(BLOCKS, 1), check=True)
if sys.argv[-1] == "control":
    resize(KEPT)
cluster.stop("server-1", how=signal.SIGTERM)
resize(KEPT)
resize(BLOCKS)
oc("write", "v", 0, data=stamp(2), check=True)
cluster.stop("server-0")
shutil.rmtree("server-0")
cluster.start("server-0", "server-1")
until(lambda: "disk-behind" in health(), 20)
time.sleep(2)
show("accept-loss", 0, "--yes")
wait_settled()
print("status:", health())

if not resize(BLOCKS):
    resize(KEPT), resize(BLOCKS)
gained = oc("volume", "export", "v", "-", "--raw", check=True).stdout[KEPT * BLOCK :]
old = sum(gained[at * BLOCK :][:BLOCK] != bytes(BLOCK) for at in range(BLOCKS - KEPT))
verdict(old == 0, f"{old} of the {BLOCKS - KEPT} blocks that the volume gained are not zeros")
