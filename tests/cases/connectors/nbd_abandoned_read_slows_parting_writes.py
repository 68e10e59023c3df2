"""With `--exclusive`, writes before a DISC must be carried out, and a stop waits for them.

A client leaves one read of 32 MiB and 1,500 small writes, says DISC and closes. The gateway is then stopped.
Each sync takes 10 ms longer. The control leaves the read out."""

from slow_sync import delay, form_slowable
from nbd_rig import *

COUNT, SIZE = 1500, 64
form_slowable(3)
oc("volume", "create", "disk", "--size", "1GiB", check=True)
process = gateway("a", "--exclusive")
for k in range(3):
    delay(f"server-{k}", 10)
link = socket.socket(socket.AF_UNIX)
link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, MIB)
link.connect("a.sock")
link.recv(18, socket.MSG_WAITALL)
link.sendall(struct.pack(">I", 3) + b"IHAVEOPT" + struct.pack(">II", 1, 0))
link.recv(10, socket.MSG_WAITALL)


def request(command, offset=0, length=0):
    return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, offset, length)


writes = b"".join(request(1, k * 8192, SIZE) + b"w" * SIZE for k in range(COUNT))
link.settimeout(10)
link.sendall((b"" if CONTROL else request(0, 512 * MIB, 32 * MIB)) + writes + request(2))
link.close()
began = time.monotonic()
stop(process)
print(f"the stop took {time.monotonic() - began:.1f} s, and exits {process.returncode}:", last_words("a"))
gateway("b")
data = client("b").pread(COUNT * 8192, 0)
finish(sum(data[k * 8192] != ord("w") for k in range(COUNT)), COUNT)
