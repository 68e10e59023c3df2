"""A disk that turns suspect while its file system is full must still be suspect after a restart.

Steps: server 1's XFS is full, and another program keeps trying to append to its log. Forty blocks rot, callers read
them, and `status` says `disk-suspect`. The operator stops the server with SIGTERM, makes room, and starts it again.
Must hold: after eight failed reads a disk is suspect, through restarts, until it is replaced or cleared (docs/operations.md).
With `control` the file system has room.
"""

from spoiling import *

BLOCKS = 8192
APPEND = """
import os
while True:
    try:
        os.write(1, bytes(4096))
    except OSError:
        pass
"""
cluster, home = Cluster(2), DIR / "server-1"
file_system(home, "xfs", 320)
cluster.boot()
cluster.load("write", 0, BLOCKS)
with open(home / "log", "ab") as log:
    fill_up(home, leave=40 * MIB * IS_CONTROL)
    CHILDREN.append(logger := subprocess.Popen([sys.executable, "-c", "" if IS_CONTROL else APPEND], stdout=log))
time.sleep(1)

places = stored(home / "blocks")
rot(home / "blocks", [places[block, 1][0] for block in range(0, 8000, 200)])
cluster.load("read", 0, BLOCKS)
time.sleep(8)
print("before the restart:", before := cluster.health())
if "disk-suspect" not in before:
    sys.exit("set-up failed: the disk is not suspect")
print(*re.findall("cannot write.*", cluster.log("server-1"))[:1])

cluster.stop("server-1", how=signal.SIGTERM)
logger.kill()
logger.wait()
os.remove(home / "filler")
cluster.start("server-1")
cluster.settle(10)
print(
    "after it:", after := cluster.health(), "| ok-to-stop 0:", cluster.run("ok-to-stop", 0, check=False).stdout.strip()
)
verdict("disk-suspect" in after, f"{int('disk-suspect' not in after)} suspect disks pass for sound")
