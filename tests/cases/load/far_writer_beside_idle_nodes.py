"""A node whose round trip is 50 ms keeps 128 writes in flight: alone, and then beside 130 nodes that read a block a second.

Must hold: those nodes leave it a quarter of its rate. Usage: SCRIPT BINARY [control]. The control has 4 of them."""

from hosts import *

NODES = 4 if sys.argv[-1] == "control" else 130
rig = Rig(servers=2, nodes=2, hosts=True, start=False, poll="0s")
path = rig.dir + "/cluster.toml"
text = re.sub(r"(?m)^threads = .*\n", "", open(path).read())
with open(path, "w") as file:
    file.write("threads = 1\n" + text)
rig.start()
rig.run("volume", "create", "v", "--size", "1GiB")
rig.delay("n0", 25)


def rate():
    return rig.done(rig.load("n0", WRITES=1, DEPTH=128, PLACE=2, FIRST=4096, SECS=4))["w"]["per_s"]


def connections():
    return sh(*rig.at("s0"), "ss", "-tnH", "src", ":7400", "dst", rig.ip("n1")).stdout.count("\n")


alone = rate()
for _ in range(NODES):
    rig.load("n1", RATE=1, SCAN=1, SECS=120, CACHE=1 << 20, ME=len(rig.kids))
deadline = time.monotonic() + 60
while connections() < NODES:
    if time.monotonic() > deadline:
        sys.exit(f"set-up failed: only {connections()} nodes have connected")
    time.sleep(0.5)
beside = rate()
verdict(4 * beside >= alone, f"a far node writes {alone} blocks a second alone, and {beside} beside {NODES} idle nodes")
