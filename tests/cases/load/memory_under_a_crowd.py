"""300 nodes each keep 64 calls in flight: first reads, and then two reads for each write.

Must hold: no server's peak resident memory passes what the manual allows, or a container of that size would kill it. That is `ram` and 1.2%,
22 bytes a block, and 64 MiB for each lane (docs/load.md). The program's own file is not counted.
And no call fails. Usage: SCRIPT BINARY [control | starved]. The control has 4 nodes.
If starved, the cluster shares its processor with 12 busy loops while the nodes write, so that they look for relays. Calls may then time out."""

from loaded import *

BLOCKS, RAM_MIB, NODES = 100_000, 128, 4 if sys.argv[-1] == "control" else 300
IS_STARVED = sys.argv[-1] == "starved"
ALLOWED_MIB = round(RAM_MIB * 1.012 + 22 * BLOCKS / 2**20 + 64)


def peaks():
    return [memory(it, "VmHWM") - memory(it, "RssFile") for it in servers.values()]


# The cluster has a processor of its own, or the crowd would starve it.
own, *others = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, [own])
boot(ram=f"{RAM_MIB}MiB", threads=1)
os.sched_setaffinity(0, others)
if fill(BLOCKS, DEPTH=256, NOISY=1024, PLACEMENT=1).get("writes") != BLOCKS:
    sys.exit("set-up failed: " + health())
print("peak MiB when filled:", peaks())
failed = 0
for writes, seconds in (0, 10), (1 / 3, 20):
    for _ in range(12 if IS_STARVED and writes else 0):
        spawn("loops", "taskset", "-c", own, "timeout", 60, "sh", "-c", "while :; do :; done")
    seen = results(
        *[
            load(
                BLOCKS=BLOCKS,
                DEPTH=64,
                WRITES=writes,
                NOISY=1024,
                PLACEMENT=0,
                CACHE=1 << 20,
                TIMEOUT=60,
                SECONDS=seconds,
            )
            for _ in range(NODES)
        ]
    )
    failed += sum(seen["errors"].values()) + seen.get("refused", 0) + seen.get("died", 0)
    print(seen, "peak MiB:", peaks())
wrong, peak = ledger()["wrong"], max(peaks())
verdict(
    peak <= ALLOWED_MIB and not (failed and not IS_STARVED or wrong or dead()),
    f"with {NODES} nodes a server peaks at {peak} MiB, of {ALLOWED_MIB} allowed; {failed} failures, {wrong} wrong answers, {len(dead())} processes died",
)
