"""A volume that was shrunk must be able to grow while every shard has its mirror and none is moving (docs/commands.md).

Steps: one block of volume v rots on both disks. Server 1 is replaced, and that move ends. Only then is another volume, w, shrunk.
Must hold: w grows again.
With `control` no block rots.
"""

from spoiling import *


def add(number, *words):
    cluster.run("add-server", f"127.0.0.1:{7400 + number}", "--domain", f"d{number}", *words)
    cluster.file.write_text(re.sub(r"(?m)^metrics\w* = .*\n", "", cluster.file.read_text()))


cluster = Cluster(2, threads=1, shards=32)
cluster.boot(["v", "w"])
cluster.load("write", 0, 64)
cluster.load("write", 64, 128)
for name in [] if IS_CONTROL else cluster.servers:
    rot(DIR / name / "blocks", stored(DIR / name / "blocks")[7, 1])
cluster.load("read", 7, 8, threads=1)
add(2, "--replaces", 1)
cluster.start("server-2")
cluster.run("drain", 1, "--wait", check=False)
cluster.run("volume", "resize", "w", "--size", "1GiB", "--yes")
grows = wait_for(lambda: not cluster.run("volume", "resize", "w", "--size", "2GiB", check=False).returncode, 20, 1)
shards = cluster.status()["shards"]
verdict(grows, f"w grows: {grows}; unprotected shards: {len(shards['unprotected'])}; moving: {shards['moving']}")
