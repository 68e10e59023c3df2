"""Three servers of 8 lanes share one core, and 300 nodes make a call a second. All the servers are killed, and started 2 s later.

Must hold: no call fails, and within 40 s the cluster is whole and every node has all its links again.
Usage: SCRIPT BINARY [safe]. `safe` only demands what holds on any host: no answer is wrong, and no process dies."""

from loaded import *

BLOCKS, LANES, NODES = 4000, 8, knob("NODES", 300)
IS_SAFE = "safe" in sys.argv
own, *others = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, [own])
boot(3, threads=LANES)
fill(BLOCKS)
via = ["taskset", "-c", ",".join(map(str, others))]
own_address = compile_c("own_address.c", "-shared", "-fPIC")
for k in range(NODES):
    source = f"127.1.{k // 200}.{k % 200 + 1}"
    load(via, BLOCKS=BLOCKS, RATE=1, WRITES=0.2, CACHE=1 << 18, SECONDS=1000, LD_PRELOAD=own_address, SOURCE=source)
    time.sleep(0.02)


def dials():
    names, counts = (line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))
    return int(counts[names.index("PassiveOpens")])


def seconds_until_whole():
    began = time.monotonic()
    while (took := time.monotonic() - began) < 40:
        if min(map(descriptors, servers.values())) >= NODES * LANES and status().get("settled"):
            return round(took, 1)
        time.sleep(0.5)


if seconds_until_whole() is None and not IS_SAFE:
    sys.exit("set-up failed: " + health())
time.sleep(5)
before = dials()
poke("longest", 0)
stop(*servers.values())
time.sleep(2)
for k in range(3):
    server(k)
took = seconds_until_whole()
count = dials() - before
time.sleep(5)
seen = ledger()
verdict(
    not (seen["wrong"] or dead()) and (IS_SAFE or took is not None and not seen["failed"]),
    f"whole after {took} s and {count} dials, for {3 * LANES * NODES} links; the longest call took "
    f"{seen['longest'] / 1e9:.1f} s, {seen['failed']} failed, and {seen['wrong']} answers were wrong",
)
