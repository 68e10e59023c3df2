"""One coordinator's disk hangs. The other two are a sound majority, and writes go on. Then server 0 is cut from one of
those two. The hung one still answers requests for a lease, so every server counts a majority on its first way, and
tries no other. Server 0 gathers its group's notes, so no write of the group is witnessed, though the other servers each
reach all three coordinators.

Must hold: writes succeed within 5 s, on a shard of which server 0 is no member.
With `direct` the cluster has no gatherers, and the shard is one that server 0 leads. Its partners reach all three.
Usage: SCRIPT BINARY [direct] [control]. The control leaves the cut out.
"""

from racks import *

CONTROL, DIRECT = sys.argv[-1] == "control", "direct" in sys.argv
cluster = Racks(6, sync_latency="100us", **({} if DIRECT else {"gather_above": 0}))
leader = cluster.leader()
hung, cut = [it for it in cluster.coordinators if it != leader]
homes = [cluster.ask("where", "v", 16 * stripe) for stripe in range(64)]
def is_meant(it):
    return it["primary"] == 0 if DIRECT else 0 not in (it["primary"], it["mirror"])
first = 16 * next(stripe for stripe, it in enumerate(homes) if is_meant(it))

node = cluster.node(FIRST=first, BLOCKS=16, WRITES=1, RATE=50, SECONDS=25, TIMEOUT=10)
time.sleep(2)
cluster.slow_flushes(hung, 10**9)
time.sleep(2)
if ledger()["done"] < 30 or ledger()["failed"]:
    sys.exit(f"set-up failed: writes do not go on beside the hung disk: {ledger()}")
if not CONTROL:
    cluster.cut(("server-0", cut))
seen = json.loads(node.communicate()[0])
print("status:", cluster.health())
failed = sum(seen["errors"].values())
verdict(
    not failed and seen["longest"] <= 5 and not ledger()["wrong"],
    f"{seen['writes']} writes succeed and {failed} fail; the longest takes {seen['longest']:.2f} s",
)
