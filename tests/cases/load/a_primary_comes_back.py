"""Measures the mean of all reads while one of three servers is killed, stays away and comes back.
Usage: SCRIPT BINARY RAM_MIB FULLNESS SECONDS. The data fills that part of the servers' RAM, and the server is away for that long.
Exit 0 if the mean is within a tenth of the calm one, as long again after its return."""

from hosts import *

RAM, FULLNESS, AWAY = int(sys.argv[2]), float(sys.argv[3]), int(sys.argv[4])
NODES, WINDOW = 4, 5
EACH = int(3 * RAM * 128 * FULLNESS) // NODES
rig = Rig(servers=3, ram=f"{RAM}MiB", flash_latency="250us")
rig.run("volume", "create", "v", "--size", "1TiB")


def nodes(**settings):
    return [rig.load(FIRST=k * EACH, BLOCKS=EACH, ME=k + 1, DEPTH=256, **settings) for k in range(NODES)]


for filler in nodes(WRITES=1, SEQ=1, TOTAL=EACH, SECS=300, PLACE=1):
    rig.done(filler)
readers = nodes(RATE=10000, WRITES=0.09, SECS=2 * AWAY + 4 * WINDOW + 1)
log, began = f"{rig.tmp}/calls", time.monotonic()
readers.append(rig.load(BLOCKS=NODES * EACH, ME=9, DEPTH=256, RATE=2000, SECS=2 * AWAY + 4 * WINDOW + 1, LOG=log))
time.sleep(3 * WINDOW)
rig.srv[0].kill()
time.sleep(AWAY)
rig.server(0)
if any(rig.done(it)["errors"] for it in readers):
    sys.exit("set-up failed: calls had errors")

waits = defaultdict(list)
for _, _, start, end, _, _ in history(log):
    waits[int(start - began) // WINDOW].append(end - start)
means = [round(1e6 * sum(waits[k]) / len(waits[k])) for k in range(2 * AWAY // WINDOW + 4)]
calm, away, back = means[1:3], means[3 : 3 + AWAY // WINDOW], means[3 + AWAY // WINDOW :]
verdict(back[-1] <= 1.1 * sum(calm) / 2, f"mean us in each {WINDOW} s: calm {calm}, away {away}, back {back}")
