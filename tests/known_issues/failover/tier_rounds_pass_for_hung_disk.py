"""Healthy servers with a disk behind flash declare their own disks hung, because their lanes queue for the one demotion round.

Three servers have 16 MiB of flash before a disk that does 800 reads a second (`disk_latency = "40ms"`, 32 at once).
One node keeps 1,024 calls in flight for 30 s, 30% of them writes. Nothing is killed, frozen or cut.
It runs with `threads = 1`, as a control, and with `threads = 8`, the default on a host with 8 cores.

Must hold (docs/tiers.md: writes "slow to the disk's pace"; docs/guarantees.md: with both disks slow "nobody is thrown out"):
no server says that its disk has stopped answering, and no shard changes its members.
"""

from loaded import *

BLOCKS, figures = 20000, {}
boot(3, flash_cache="16MiB", ram="4MiB")
fill(BLOCKS)
def hangs():
    return sum(log(f"server-{k}").count("the disk has stopped answering") for k in servers)
for threads in json.loads(knob("LANES", "[1, 8]")):
    restart(threads=threads, disk_latency=knob("LATENCY", "40ms"))
    before = changes(), hangs()
    node = load(BLOCKS=BLOCKS, DEPTH=knob("DEPTH", 1024), WRITES=0.3, CACHE=1 << 20, SECONDS=knob("LENGTH", 30))
    shares, total = watch(node), results(node)
    figures[threads] = changes() - before[0], (hangs() - before[1]) // threads
    print(
        f"threads = {threads}: {total['reads'] + total['writes']} answers, errors {total['errors']}, longest wait {total['longest']} s, share of the time with each warning {shares}, whole again after {settle(60)} s"
    )
verdict(
    not any(map(any, figures.values())) and not ledger()["wrong"],
    "; ".join(f"threads = {k}: {it[1]} false hangs, {it[0]} changes of members" for k, it in figures.items()),
)
