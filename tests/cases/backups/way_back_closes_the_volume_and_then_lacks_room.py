"""The way back makes the old site's volume a replica, and only then finds that its round has no room.

No later round can pass. The snapshot that the round would have to keep blocks for cannot be deleted, as it is the
replica's moment, and the replica cannot be deleted and sent anew, as it has that snapshot.

It must hold that the round is sent, or is refused with the volume still open, or that the volume can be deleted to
make room. With `control`, the new site has changed few blocks.
"""

import atexit
from concurrent.futures import ThreadPoolExecutor

from two_sites import *

BLOCKS = 8192
a, b = Site("A", 1, servers=2, boot=False, shards=16), Site("B", 2, servers=2, shards=16)
for name in a.servers:
    os.mkdir(f"{a.dir}/{name}", 0o700)
    sh("mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "tmpfs", f"{a.dir}/{name}")
    atexit.register(sh, "umount", "--lazy", f"{a.dir}/{name}")
a.boot()
load(a, "db", BLOCKS, 1)
a.must("volume", "replicate", "db", "--to", b.file)
fill(a, "db", [0], 2)
b.must("volume", "promote", "db", "--yes")
with Node(b, "db") as node:

    def write(block):
        return node.write(block, 3)

    with ThreadPoolExecutor(64) as pool:
        all(pool.map(write, range(256 if IS_CONTROL else 6000))) or sys.exit("set-up failed: a write failed")

for _ in range(2):
    if not b.show("volume", "replicate", "db", "--to", a.file, "--yes").returncode:
        verdict(True, "the round was sent")
    if not a.volume("db")["closed"]:
        verdict(True, "it was refused, and the volume is open")
for snapshot in a.ask("snapshot", "list"):
    a.show("snapshot", "delete", snapshot["name"], "--yes")
is_deleted = not a.show("volume", "delete", "db", "--yes").returncode
verdict(is_deleted, f"the volume is closed, takes no round, and {'can' if is_deleted else 'cannot'} be deleted")
