"""Whatever reads standard error stops reading (a hung log collector, Ctrl-S), and then one server dies.
Usage: SCRIPT BINARY [all|coordinators|server|gateway|none]: whose log is stalled. Exit 0 if failover takes under 5 s."""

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


who = sys.argv[2] if len(sys.argv) > 2 else "server"
pipes = {}


def log_of(name):
    pipes[name] = os.pipe()
    return {"stderr": pipes[name][1], "stdout": subprocess.DEVNULL}


def stall(name):  # fill the pipe, through a description of our own
    side = os.open(f"/proc/self/fd/{pipes[name][1]}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        while True:
            os.write(side, b"\n")
    except BlockingIOError:
        os.close(side)


init()
coordinators = [start("coordinator", k, **log_of(f"coordinators{k}")) for k in range(3)]
servers = [start("server", k, **log_of(["s0", "server", "s2"][k])) for k in range(3)]
oc("status", "--wait", "30s", check=True)
oc("volume", "create", "v", "--size", "1GiB", check=True)
disk, blocks = Disk("v", **log_of("gateway")), range(0, 3200, 16)
assert all(disk.write(block, 1) for block in blocks)
for name in pipes:
    if who == "all" or name.startswith(who):
        stall(name)
time.sleep(3)
print(f"log of {who} stalled for 3 s:", status()["verdict"])
stop(servers[0], how=signal.SIGKILL)
began = time.monotonic()
disk.link.settimeout(40)
try:
    good = all(disk.write(block, 2) for block in blocks)
except TimeoutError:
    good = False
took = time.monotonic() - began
seen = status()
print(
    "server 0 killed:",
    seen["verdict"],
    [it["state"] for it in seen["servers"]],
    [it["state"] for it in seen["coordinators"]],
    "not serving:",
    len(seen["shards"]["not_serving"]),
)
print(f"writes {'succeeded' if good else 'failed'} after {took:.1f} s")
sys.exit(not good or took > 5)
