"""A small cluster is made with room to grow: `init --shards 4096` for two servers, which the manual allows. Each server has one
lane, and a core to itself. A few nodes make 100 calls a second between them. One server is killed.

Must hold: within 5 s, reads and writes succeed through the survivor. The control has `init`'s own number of shards.
"""

from loaded import *

SHARDS, NODES, BLOCKS = knob("SHARDS", 4096), knob("NODES", 2), 4000
CORES = sorted(os.sched_getaffinity(0))


def on(core):
    return ("taskset", "-c", CORES[core % len(CORES)])


shards = () if sys.argv[-1] == "control" else ("--shards", SHARDS)
oc(
    "init",
    "127.0.0.1:7400=d0",
    "127.0.0.1:7401=d1",
    *shards,
    "--ram",
    "16MiB",
    "--coordinators",
    "127.0.0.1:7300,127.0.0.1:7301,127.0.0.1:7302",
    check=True,
)
configure(threads=1, poll="0s")
for k in range(3):
    coordinator(k, on(2))
for k in range(2):
    server(k, on(k))
if settle(120) is None:
    verdict(False, "the new cluster does not settle in 120 s: " + health())
oc("volume", "create", "v", "--size", "1GiB", check=True)
fill(BLOCKS)
for _ in range(NODES):
    load(on(2), BLOCKS=BLOCKS, WRITES=0.3, RATE=100 / NODES, SECONDS=200)
    time.sleep(4 / NODES)
time.sleep(2)
done = ledger()["done"]
time.sleep(3)
print(f"before: {(ledger()['done'] - done) / 3:.0f} calls a second, {health()}")
poke("longest", 0)
stop(servers[0])
time.sleep(5)
done = ledger()["done"]
time.sleep(30)
seen = ledger()
print("afterwards:", health())
verdict(
    seen["done"] > done and not seen["failed"] and not seen["wrong"] and seen["longest"] < 5e9,
    f"from 5 to 35 s after the kill, {seen['done'] - done} calls succeeded; {seen['failed']} failed, and the longest took {seen['longest'] / 1e9:.1f} s",
)
