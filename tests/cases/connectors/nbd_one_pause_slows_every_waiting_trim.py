"""A client trims an empty disk of 256 GiB in requests of 1 GiB, as `blkdiscard` and `mkfs` do. One server pauses for half a second.
One listing gets no answer, and so every trim that waits in the connection's line looks at each of its blocks.
Must hold: the trims end within 20 s of the pause.
Usage: SCRIPT BINARY [control]. With `control` no server pauses."""

from nbd_rig import *

TRIMS, GIB = 256, 1024 * MIB
_, servers = make(3, "--threads", 1, "--shards", 256)
oc("volume", "create", "disk", "--size", f"{TRIMS}GiB", check=True)
gateway("disk", "--exclusive")
disk = client("disk")
for k in range(TRIMS):
    disk.aio_trim(GIB, k * GIB)
while disk.aio_in_flight() > TRIMS - 8:
    disk.poll(100)
left = disk.aio_in_flight()
if not CONTROL:
    servers[0].send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    servers[0].send_signal(signal.SIGCONT)
began = time.monotonic()
while disk.aio_in_flight() and time.monotonic() < began + 20:
    disk.poll(100)
print(f"{left - disk.aio_in_flight()} of {left} trims ended in {time.monotonic() - began:.1f} s")
sys.exit(disk.aio_in_flight() > 0)
