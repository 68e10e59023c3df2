"""`recover --restore-from` must not take a disk's read errors for a sign that it keeps nothing.

Steps: server 0 takes writes alone. Its disk then fails its reads for a while, and server 1 returns with the older blocks.
Must hold: `recover v --restore-from 1 --yes` is refused, or every block has its acknowledged bytes once the disk reads again.
With `control` the command is not run.
"""

from spoiling import *

BLOCKS = 256
cluster = Cluster(2, threads=1, shards=16)
disk = Flaky(DIR / "server-0")
cluster.boot()
cluster.load("write", 0, BLOCKS)
cluster.stop("server-1", how=signal.SIGTERM)
cluster.load("write", 0, BLOCKS)
disk.fail(percent=100)
cluster.start("server-1")
if not wait_for(lambda: cluster.status()["damage"]["lost_blocks"] == BLOCKS, 30):
    sys.exit("set-up failed: the blocks do not count as lost")
if not IS_CONTROL:
    done = cluster.run("recover", "v", "--restore-from", 1, "--accept-data-loss", "--yes", check=False)
    print(f"it exits {done.returncode}:", (done.stdout + done.stderr).strip()[:300])
disk.fail()
time.sleep(10)
read = cluster.load("read", 0, BLOCKS, timeout_s=5, threads=128)
right = read["done"] - read["wrong"]
verdict(right == BLOCKS, f"{BLOCKS - right} of {BLOCKS} acknowledged writes are lost")
