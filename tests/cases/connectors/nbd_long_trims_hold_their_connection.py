"""A cluster has 2,880 shards, as `init` gives 36 servers. A client trims 24 GiB of an empty disk in requests of 64 MiB, as `mkfs` and
`fstrim` do on a mapped device, and meanwhile writes one block at a time on the same connection. Nothing fails. The connection's thread
lists every shard for each trim, and meanwhile takes no request and sends no reply.
Must hold: no write waits over 5 s.
Usage: SCRIPT BINARY [control]. With `control` the trims are of 63 MiB, which need no listing."""

from nbd_rig import *

make(3, "--threads", 1, "--shards", 2880)
oc("volume", "create", "disk", "--size", "1TiB", check=True)
gateway("disk", "--exclusive")
disk = client("disk")
disk.pwrite(b"x" * 8192, 0)
for k in range(1, 385):
    disk.aio_trim((63 if CONTROL else 64) * MIB, k * 64 * MIB)
worst, end = 0, time.monotonic() + 60
while disk.aio_in_flight() and worst <= 5 and time.monotonic() < end:
    began = time.monotonic()
    disk.pwrite(b"y" * 8192, 0)
    worst = max(worst, time.monotonic() - began)
print(f"a write of one block waited {worst:.2f} s beside the trims")
sys.exit(worst > 5)
