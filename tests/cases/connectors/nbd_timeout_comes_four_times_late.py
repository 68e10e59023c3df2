"""Both servers of a shard are down. A client sends 1,024 reads of it, the most that one connection may have, to a gateway with `--timeout 2s`.

Must hold: they fail after that long, so all are answered within 3.5 s. With `control` it sends 128."""

from nbd_rig import *

_, down = lose_two_of_four_servers()
handle, buffers = client("hasty"), [nbd.Buffer(512) for _ in range(128 if CONTROL else 1024)]
began = time.monotonic()
for buffer in buffers:
    handle.aio_pread(buffer, down)
while handle.aio_in_flight():
    handle.poll(-1)
took = time.monotonic() - began
print(f"the last of {len(buffers)} reads was answered after {took:.1f} s")
sys.exit(0 if took < 3.5 else 1)
