"""A burst of reads alone gets healthy servers thrown out of their shards.

Three equal all-flash servers with 8 lanes each can do 3,200 reads a second (`flash_latency`), as a small cloud volume can.
Three nodes each submit 16,000 reads to a queue, and collect them. The disks work at their full rate throughout. Whichever
finishes its queue first is "prompt" again, and drops the partners whose oldest read has waited 2.25 s. Five bursts are made.

Must hold (docs/library.md: "Depth beyond what the network carries costs only time"; docs/guarantees.md: with both
disks slow "nobody is thrown out"): no shard changes its members.
"""

from loaded import *

NODES, EACH, moved = knob("NODES", 3), knob("EACH", 16000), []
boot(3, ram="1MiB", threads=knob("LANES", 8) or None)
fill(NODES * EACH, STRIDE=17)
restart(flash_latency=knob("LATENCY", "40ms"))
for burst in range(knob("BURSTS", 5)):
    before = changes()
    nodes = [
        load(FIRST=k * EACH, BLOCKS=EACH, TOTAL=EACH, DEPTH=EACH, IN_ORDER=1, STRIDE=17, CACHE=1 << 20, SECONDS=60)
        for k in range(NODES)
    ]
    shares, total = watch(*nodes), results(*nodes)
    took = settle(30)
    moved.append(changes() - before)
    print(
        f"{total['reads']} reads in {total['seconds']} s, errors {total['errors']}, {moved[-1]} changes of members, share of the time with each warning {shares}, whole again after {took} s"
    )
verdict(
    not any(moved) and not ledger()["wrong"],
    f"{sum(map(bool, moved))} of {len(moved)} bursts of reads threw a healthy server out",
)
