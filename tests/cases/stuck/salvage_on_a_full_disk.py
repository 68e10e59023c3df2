"""A server's file system is full, and a page of its journal has rotted in both copies.

Must hold: it salvages its store from the reserve, and starts.
It is an XFS. With `control` the file system has room."""

from storerig import *

BLOCKS, KIND = 2048, "xfs"
cluster, path = Cluster(2), DIR / "server-0"
file_system(path, KIND, 320)
cluster.boot()
cluster.load("write", 0, BLOCKS)
cluster.stop("server-0")
with open(path / "blocks", "r+b") as store:
    data = store.read()
    copies = [at for at in range(0, len(data), 8192) if data[at + 4 : at + 12] == b"1copyJNL" and data[at + 16] == 2]
    assert len(copies) == 2, "set-up failed"
    for at in copies:
        store.seek(at + 4000)
        store.write(b"rot")
if sys.argv[-1] != "control":
    fill_up(path)
cluster.start("server-0")
time.sleep(3)
verdict(cluster.runs("server-0"), f"{free_bytes(path)} bytes free; salvaged {'lost in both' in cluster.log('server-0')}: {cluster.last_words('server-0')}")
