"""A node whose round trip is 50 ms keeps 128 writes in flight, beside 130 nodes that read a block a second.

Must hold: those nodes leave it a quarter of its rate. A node moves one window in a round trip, so each server's window must
take a quarter of the writes that it leads, for most of the time.
Usage: SCRIPT BINARY [rate] [control]. `rate` also compares the rates themselves, which needs a quiet host.
The control has 4 of those nodes."""

import statistics

from hosts import *

NODES = 4 if sys.argv[-1] == "control" else 130
DEPTH, BLOCK = 128, 8192
# As many as it writes in 4 s at the full rate.
WRITES = DEPTH * 20 * 4
rig = Rig(servers=2, nodes=2, hosts=True, start=False, poll="0s")
path = rig.dir + "/cluster.toml"
text = re.sub(r"(?m)^threads = .*\n", "", open(path).read())
with open(path, "w") as file:
    file.write("threads = 1\n" + text)
rig.start()
rig.run("volume", "create", "v", "--size", "1GiB")
rig.delay("n0", 25)


def windows():
    """In blocks, what each server lets the far node send."""
    sockets = sh(*rig.at("n0"), "ss", "-tniH", "dport", ":7400").stdout
    return [int(it) // BLOCK for it in re.findall(r"snd_wnd:(\d+)", sockets)]


def rate():
    return rig.done(rig.load("n0", WRITES=1, DEPTH=DEPTH, PLACE=2, FIRST=4096, SECS=4))["w"]["per_s"]


def connections():
    return sh(*rig.at("s0"), "ss", "-tnH", "src", ":7400", "dst", rig.ip("n1")).stdout.count("\n")


alone = rate() if "rate" in sys.argv else None
for _ in range(NODES):
    rig.load("n1", RATE=1, SCAN=1, SECS=240, CACHE=1 << 20, ME=len(rig.kids))
deadline = time.monotonic() + 60
while connections() < NODES:
    if time.monotonic() > deadline:
        sys.exit(f"set-up failed: only {connections()} nodes have connected")
    time.sleep(0.5)
if alone and 4 * (beside := rate()) < alone:
    verdict(False, f"a far node writes {alone} blocks a second alone, and {beside} beside {NODES} idle nodes")
writer, seen = rig.load("n0", WRITES=1, DEPTH=DEPTH, PLACE=2, FIRST=4096, TOTAL=WRITES, SECS=120), []
while writer.poll() is None:
    if offered := windows():
        seen.append(min(offered))
    time.sleep(0.1)
wrote, window = rig.done(writer)["w"], statistics.median(seen)
verdict(
    4 * window >= DEPTH / 2 and wrote["n"] >= WRITES,
    f"beside {NODES} idle nodes a far one may send each server {window:.0f} blocks in a round trip, and writes {wrote['per_s']} a second",
)
