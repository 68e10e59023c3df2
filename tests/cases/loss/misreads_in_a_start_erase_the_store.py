"""As 802, but for half a second in a start the disk gives wrong bytes, and no errors. It is sound before and after, and nothing on it is spoiled.

Server 1 is down, so server 0 has the only copy of the last writes. Both are then started, and nothing is erased.
Must hold: server 0 may refuse to start, but gives up nothing that its disk still holds.
Arguments: `zeros` in place of a flipped bit; `pair` for a healthy pair whose disks both misread; `control` only waits for that long."""

from tiered import *

BLOCKS, PAST_THE_HEADS, IS_PAIR = 8192, 2 * MIB, "pair" in sys.argv
cluster = Cluster(2)
struck = cluster.servers if IS_PAIR else ["server-0"]
disks = [Faulty(DIR / name) for name in struck]
cluster.boot()
cluster.load("write", 0, BLOCKS)
if not IS_PAIR:
    cluster.stop("server-1", how=signal.SIGTERM)
if cluster.load("write", 0, BLOCKS)["done"] != BLOCKS:
    sys.exit("set-up failed: a write was refused")
cluster.stop(*struck, how=signal.SIGTERM)


def set_fault(effect: str) -> None:
    for disk in disks:
        os.setxattr(disk.path, "user.fault", f"read {effect} /blocks {PAST_THE_HEADS} {1 << 62} -1 1 0".encode())


set_fault("hang")
cluster.start(*struck)
if not wait_for(lambda: all(int(os.getxattr(it.path, "user.fault")) for it in disks), 10, gap=0.01):
    sys.exit("set-up failed: the start did not read the journal")
if sys.argv[-1] != "control":
    set_fault("zeros" if "zeros" in sys.argv else "flip")
time.sleep(0.5)
for disk in disks:
    disk.heal()
time.sleep(2)
print(*re.findall("(?i)error.*", cluster.log("server-0"))[:1])
cluster.stop(*filter(cluster.runs, struck), how=signal.SIGTERM)
cluster.start(*cluster.servers)
if not cluster.settle(20):
    print("status:", cluster.health())
    print(cluster.run("accept-loss", 0, "--yes", check=False).stdout.strip())
    cluster.settle(20)
read = cluster.load("read", 0, BLOCKS, timeout_s=5)
right = read["done"] - read["wrong"]
verdict(right == BLOCKS, f"{BLOCKS - right} of {BLOCKS} acknowledged writes are lost")
