"""While a server is stopped in good order, 2 MiB of its medium go blank, beneath the file system. Some of the journal was there, so its start salvages the store.
The operator waits for `healthy`, asks `ok-to-stop` about the partner, and replaces that one's disk.

Must hold (M3, M4, G4, G5): a disk that its server has found damaged is read in full before anything relies on it, so every block reads.
With `heads`, the first 1.5 MiB of the file go blank instead, and the start mends eight heads.
The control kills the server in place of SIGTERM, which leads to a reread.
"""

from spoiling import *

HITS_HEADS = "heads" in sys.argv
BLOCKS, SLOT, TARGET = 12000, 8192, b"1copyHED" if HITS_HEADS else b"1copyJNL"
cluster, image, disk = Cluster(2), DIR / "disk.img", DIR / "server-0"
make_image(image, "ext4", 256)
mount(disk, "-o", "loop", image)
disk.chmod(0o700)
cluster.boot()
if cluster.load("write", 0, BLOCKS)["done"] != BLOCKS:
    sys.exit("set-up failed: the volume could not be filled")
cluster.stop("server-0", how=signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
unmount(disk)

# One run of the medium, which begins with the first head, or ends with the last batch of journal pages.
with open(image, "r+b", buffering=0) as medium:
    found = [at for at in range(0, 256 * MIB, 4096) if os.pread(medium.fileno(), 12, at)[4:] == TARGET]
    at, length = (found[0], 3 * MIB // 2) if HITS_HEADS else (found[-1] + SLOT - 2 * MIB, 2 * MIB)
    os.pwrite(medium.fileno(), bytes(length), at)
mount(disk, "-o", "loop", image)
cluster.start("server-0")
if not HITS_HEADS and not wait_for(lambda: "lost in both copies" in cluster.log("server-0"), 10):
    sys.exit("set-up failed: the store was not salvaged: " + cluster.last_words("server-0"))

wait_for(lambda: (status := cluster.status()).get("settled") or "disk-suspect" in str(status.get("warnings")), 30)
time.sleep(10)
health, may_stop = cluster.health(), cluster.run("ok-to-stop", 1, check=False).returncode == 0
if may_stop:
    cluster.stop("server-1", how=signal.SIGTERM)
    shutil.rmtree(DIR / "server-1")
    cluster.start("server-1")
    cluster.settle(10)
seen = cluster.load("read", 0, BLOCKS, threads=128, timeout_s=10)
lost = cluster.status()["damage"]["lost_blocks"]
verdict(
    seen["done"] == BLOCKS,
    f"after the start: {health}; ok-to-stop agreed: {may_stop}; {lost} blocks are lost; reads: {dict(seen)}",
)
