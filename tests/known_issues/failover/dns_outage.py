"""The name server stops answering, and then the leading coordinator's host, with its server, dies.
Usage: SCRIPT BINARY. Exit 0 if a connected client's writes succeed within 5 s."""

from prelude import *


class Disk:
    """The least NBD client: whole blocks, one request at a time."""

    def __init__(self, volume, via=(), **options):
        path = f"{len(KIDS)}.sock"
        self.gateway = spawn("gateway", *via, BIN, "nbd", volume, "--socket", path, "--cache", "1MiB", **options)
        self.link = socket.socket(socket.AF_UNIX)
        while self.link.connect_ex(path):
            if self.gateway.poll() is not None:
                sys.exit("set-up failed: " + last_words("gateway"))
            time.sleep(0.05)
        self.take(18)
        self.link.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0))
        self.take(10)

    def take(self, size):
        got = b""
        while len(got) < size:
            got += self.link.recv(size - len(got)) or sys.exit("the gateway hung up")
        return got

    def call(self, kind, block, payload=b""):
        self.link.sendall(struct.pack(">IHHQQI", 0x25609513, 0, kind, 0, block * 8192, 8192) + payload)
        return struct.unpack(">IIQ", self.take(16))[1]

    def write(self, block, number):
        return self.call(1, block, struct.pack(">Q", number) * 1024) == 0

    def read(self, block):
        return None if self.call(0, block) else struct.unpack(">Q", self.take(8192)[:8])[0]


open("hosts", "w").write("127.0.0.1 localhost store0 store1 store2\n")
open("resolv.conf", "w").write("nameserver 127.0.0.1\n")
mute = socket.socket(type=socket.SOCK_DGRAM)
mute.bind(("127.0.0.1", 53))
subprocess.run("mount --bind hosts /etc/hosts && mount --bind resolv.conf /etc/resolv.conf", shell=True, check=True)
init(*(f"store{k}:{7400 + k}" for k in range(3)), "--coordinators", ",".join(f"store{k}:{7300 + k}" for k in range(3)))
kids = {role: [start(role, k) for k in range(3)] for role in ("coordinator", "server")}
oc("status", "--wait", "30s", check=True)
oc("volume", "create", "v", "--size", "1GiB", check=True)
disk, blocks = Disk("v"), range(0, 3200, 16)
assert all(disk.write(block, 1) for block in blocks)
leader = next(it["id"] for it in status()["coordinators"] if it["leader"])
if "control" not in sys.argv:
    open("hosts", "w").write("127.0.0.1 localhost\n")
time.sleep(5)
print("5 s into the outage, writes succeed:", all(disk.write(block, 2) for block in blocks))
stop(kids["server"][leader], *([] if "server-only" in sys.argv else [kids["coordinator"][leader]]), how=signal.SIGKILL)
began = time.monotonic()
good = all(disk.write(block, 3) for block in blocks)
took = time.monotonic() - began
open("hosts", "w").write("127.0.0.1 localhost store0 store1 store2\n")
began = time.monotonic()
print(
    "once names resolve again, writes succeed:",
    all(disk.write(block, 4) for block in blocks),
    f"after {time.monotonic() - began:.1f} s",
)
print(f"after host {leader} died, writes {'succeeded' if good else 'failed'} after {took:.1f} s")
sys.exit(not good or took > 5)
