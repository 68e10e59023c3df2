"""A full disk must not end a server whose directory was once moved by a sparse copy.

Steps: half of a volume's blocks hold zeros, as a database's preallocated log does. One server at a time is stopped, moved to a new disk
with `cp -a --sparse=always` (as `rsync -S` and `tar -S` copy), and started. The cluster is healthy, and has room. Later another file
fills each disk, and the database goes on writing.
Must hold: "A disk is full: writes to its shards fail. Reads and discards go on" (docs/guarantees.md).
With `control` the copies are not sparse.
"""

import ctypes
from spoiling import *

BLOCKS = 4096
cluster = Cluster(2)
cluster.boot()
library, node, volume = ctypes.CDLL(str(BINARY.with_name("libonecopy.so"))), ctypes.c_void_p(), ctypes.c_void_p()
if (
    library.onecopy_connect(bytes(cluster.file), (ctypes.c_uint64 * 3)(MIB, 10_000, 0), ctypes.byref(node))
    or library.onecopy_volume_open(node, b"v", ctypes.byref(volume))
    or any(library.onecopy_write(volume, ctypes.c_uint64(BLOCKS + it), bytes(8192), None, None) for it in range(BLOCKS))
):
    sys.exit("set-up failed: a write was refused")
library.onecopy_volume_free(volume)
library.onecopy_client_free(node)
cluster.load("write", 0, BLOCKS)

for name in cluster.servers:
    cluster.stop(name, how=signal.SIGTERM)
    (DIR / name).rename(DIR / f"{name}.old")
    file_system(DIR / name, "ext4", 200)
    sh("cp", "-a", "--sparse=" + ("never" if IS_CONTROL else "always"), f"{DIR}/{name}.old/.", DIR / name)
    cluster.start(name)
    cluster.settle()
cluster.load("write", 0, BLOCKS)
print("after the move:", cluster.health())

for name in cluster.servers:
    fill_up(DIR / name)
print("writes:", dict(cluster.load("write", BLOCKS, 2 * BLOCKS, timeout_s=3)))
ended = [name for name in cluster.servers if not cluster.runs(name)]
for name in ended:
    print(cluster.last_words(name))
cluster.start(*ended)
time.sleep(5)
for name in ended:
    print("after a restart:", f"{name} runs" if cluster.runs(name) else cluster.last_words(name))
read = cluster.load("read", 0, BLOCKS, timeout_s=3)
right = read["done"] - read["wrong"]
verdict(
    not ended and right == BLOCKS,
    f"{len(ended)} of 2 servers ended, and {BLOCKS - right} of {BLOCKS} blocks cannot be read after their restart",
)
