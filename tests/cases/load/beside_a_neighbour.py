"""Measures a light volume's waits alone, and beside another's bulk load, scan, RAM hits or flood of writes to slow disks.
Usage: SCRIPT BINARY bulk|scan|hits|flood. Exit 0 if its p99 of reads and of writes stays within 3 times its own.

With eight cores or more, each server has one to itself, and the neighbour's nodes have others than the light one."""

from hosts import *

BLOCKS, KIND = 8192, sys.argv[2]
SETTINGS, CALLS, NEIGHBOUR = {
    "bulk": ({}, dict(RATE=5000, WRITES=0.05, SECS=4), dict(DEPTH=1024, WRITES=1, SEQ=1)),
    "scan": ({}, dict(RATE=5000, WRITES=0.05, SECS=4), dict(DEPTH=1024, SCAN=1, SEQ=1)),
    "hits": ({}, dict(RATE=5000, WRITES=0.05, SECS=4), dict(DEPTH=1024, SCAN=1, SEQ=1)),
    "flood": ({"sync_latency": "15ms"}, dict(RATE=500, WRITES=0.1, SECS=8), dict(DEPTH=4096, WRITES=1)),
}[KIND]
cores = sorted(os.sched_getaffinity(0))


def pin(process, to):
    if len(cores) >= 8:
        sh("taskset", "-a", "-p", "-c", ",".join(map(str, to)), process.pid, check=False)
    return process


def light():
    return rig.done(pin(rig.load(BLOCKS=BLOCKS, DEPTH=64, **CALLS), cores[5:6]))


rig = Rig(servers=3, ram="64MiB", start=False, **SETTINGS)
if len(cores) >= 8:
    os.sched_setaffinity(0, cores[3:5])
for k in range(3):
    rig.coordinator(k)
for k in range(3):
    os.sched_setaffinity(0, [cores[k]] if len(cores) >= 8 else cores)
    rig.server(k)
os.sched_setaffinity(0, cores[6:] if len(cores) >= 8 else cores)
rig.run("status", "--wait", "60s")
for name in ("v", "heavy"):
    rig.run("volume", "create", name, "--size", "1GiB")
rig.fill(BLOCKS, DEPTH=1024)
rig.fill(1 << 15, VOL="heavy", PLACE=1 if KIND == "hits" else 2, DEPTH=1024)

light()
alone = light()
heavy = [rig.load(VOL="heavy", FIRST=k << 14, BLOCKS=1 << 14, SECS=CALLS["SECS"] + 4, **NEIGHBOUR) for k in range(2)]
time.sleep(3)
beside = light()
heavy = [rig.done(it) for it in heavy]
if any(it["errors"] for it in [alone, beside, *heavy]):
    sys.exit("set-up failed: calls had errors")
waits = [
    f"{k} p50 {alone[k]['p50_ms']} to {beside[k]['p50_ms']}, p99 {alone[k]['p99_ms']} to {beside[k]['p99_ms']}"
    for k in "rw"
]
rate = sum(it[k]["per_s"] for it in heavy for k in "rw" if k in it)
holds = all(beside[k]["p99_ms"] <= 3 * alone[k]["p99_ms"] for k in "rw")
verdict(holds, f"{KIND} at {rate}/s: {'; '.join(waits)} ms")
