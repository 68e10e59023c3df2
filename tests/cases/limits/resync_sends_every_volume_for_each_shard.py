"""A cluster of two servers and SHARDS shards has 4,000 empty volumes. One server is stopped and started again.

Each shard's resync ends with the list of all volumes, so the survivor sends that list once for each shard.
The returning server must be back in service within a minute, and no call may wait over 5 s. With up to 1,024 shards,
which take little themselves, neither server may pass the bound on memory of docs/load.md. The control has one volume.

Usage: SCRIPT BINARY SHARDS [control]
"""

from concurrent.futures import ThreadPoolExecutor

from loaded import *

SHARDS, VOLUMES = int(sys.argv[2]), 0 if sys.argv[-1] == "control" else 4000
BOUND = 16 * 1.05 + 64 + 1

boot(2, shards=SHARDS, threads=1)
with ThreadPoolExecutor(6) as pool:
    made = pool.map(lambda k: oc("volume", "create", f"{k:064}", "--size", "1GiB").returncode, range(VOLUMES))
    if any(made) or settle(10) is None:
        sys.exit("set-up failed: " + health())
node = load(DEPTH=8, RATE=300, WRITES=0.5, BLOCKS=1000, SECONDS=200)
time.sleep(2)
def peak():
    return max(memory(it, "VmHWM") - memory(it, "RssFile") for it in servers.values())
calm, before = peak(), changes()
stop(servers[0], how=signal.SIGTERM)
time.sleep(2)
server(0)
took = settle(60)
time.sleep(1)
seen = ledger()
longest, fits = seen["longest"] / 1e9, SHARDS > 1024 or peak() <= BOUND
verdict(
    took is not None and longest <= 5 and fits and not seen["wrong"] and not seen["failed"],
    f"settled after {took} s, {health()}; {changes() - before} changes of members; the longest call took {longest:.1f} s; "
    f"memory rose from {calm} to {peak()} MiB, of {BOUND:.0f}",
)
