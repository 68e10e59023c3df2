"""A full disk must not end a server whose directory was copied while it ran.

Steps: each server's directory is on an XFS, and is backed up there with a plain `cp -a`. Later another file fills each file system,
and a database goes on writing.
Must hold: "A disk is full: writes to its shards fail. Reads and discards go on" (docs/guarantees.md).
With `later` the disks fill two seconds after the copy, and discards must go on too. With `one` only server 0's is copied and filled,
and so must they. With `btrfs` there is no copy, as every write needs new space there.
With `discards` they must go on though the disks fill at once.
With `control` the copies share no space.
"""

from spoiling import *

BLOCKS = 4096
cluster = Cluster(2)
for name in cluster.servers:
    file_system(DIR / f"{name}.disk", "btrfs" if "btrfs" in sys.argv else "xfs", 320)
    (DIR / f"{name}.disk/data").mkdir(0o700)
    (DIR / name).symlink_to(DIR / f"{name}.disk/data")
cluster.boot()
cluster.load("write", 0, BLOCKS)
for name in cluster.servers[: 1 if "one" in sys.argv else 2]:
    if "btrfs" not in sys.argv:
        sh("cp", "-a", *["--reflink=never"] * IS_CONTROL, DIR / f"{name}.disk/data", DIR / f"{name}.disk/backup")
    time.sleep(2 * ("later" in sys.argv))
    fill_up(DIR / f"{name}.disk")
print("writes:", dict(cluster.load("write", BLOCKS, 2 * BLOCKS, timeout_s=3)), cluster.health())
ended = [name for name in cluster.servers if not cluster.runs(name)]
for name in ended:
    print(cluster.last_words(name))
cluster.start(*ended)
time.sleep(5)
for name in ended:
    print("after a restart:", f"{name} runs" if cluster.runs(name) else cluster.last_words(name))
read = cluster.load("read", 0, BLOCKS, timeout_s=3)
right = read["done"] - read["wrong"]
must_discard = {"later", "one", "discards"} & set(sys.argv)
refused = BLOCKS - cluster.load("discard", 0, BLOCKS, timeout_s=8)["done"] if must_discard else 0
verdict(
    not ended and right == BLOCKS and not refused,
    f"{len(ended)} of 2 servers ended; of {BLOCKS} blocks, {BLOCKS - right} cannot be read and {refused} discards failed",
)
