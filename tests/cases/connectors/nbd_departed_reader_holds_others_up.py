"""The reads of a client that said DISC and closed must hold up nobody at an `--exclusive` gateway.

One shard is down. The client leaves 1,100 reads of it, which is more than the gateway takes in at once, and a write elsewhere.
In the control it leaves 100.
"""

from nbd_rig import *

_, servers = make(4, "--threads", 1, "--shards", 32)
oc("volume", "create", "disk", "--size", "1GiB", check=True)
gateway("a", "--exclusive")
stayer = client("a")
kill(*servers[:2])
time.sleep(6)


def is_answered(handle, offset, seconds):
    cookie, end = handle.aio_pread(nbd.Buffer(8192), offset), time.monotonic() + seconds
    while time.monotonic() < end:
        handle.poll(50)
        if handle.aio_command_completed(cookie):
            return True
    return False


offsets = {}
for offset in range(0, 64 * MIB, MIB):
    offsets[is_answered(client("a"), offset, 1)] = offset
    if len(offsets) == 2:
        break
else:
    sys.exit("set-up failed: every shard is served, or none")

leaver = socket.socket(socket.AF_UNIX)
leaver.connect("a.sock")
leaver.recv(18, socket.MSG_WAITALL)
leaver.sendall(struct.pack(">I", 3) + b"IHAVEOPT" + struct.pack(">II", 1, 0))
leaver.recv(10, socket.MSG_WAITALL)
requests = [(0, 0, offsets[False], 8192), (1, 0, offsets[True], 8192), (2, 0, 0, 0)]
read, write, disc = (struct.pack(">IHHQQI", 0x25609513, 0, *it) for it in requests)
leaver.sendall(read * (100 if CONTROL else 1100) + write + b"w" * 8192 + disc)
leaver.close()
time.sleep(1)
is_served = is_answered(stayer, offsets[True], 15) and stayer.pread(8192, offsets[True]) == b"w" * 8192
print("a read of a healthy shard is answered within 15 s:", is_served)
finish(int(not is_served), 1)
