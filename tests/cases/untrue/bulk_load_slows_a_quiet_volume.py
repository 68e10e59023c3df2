"""Beside another volume's bulk load, a quiet volume's p99 of writes should stay within 3 times its calm value.
Usage: SCRIPT BINARY. Exit 0 if that holds."""

from hosts import *

BLOCKS = 8192
rig = Rig(servers=3, ram="64MiB")
rig.run("volume", "create", "v", "--size", "1GiB")
rig.run("volume", "create", "bulk", "--size", "1GiB")
rig.fill(BLOCKS)


def quiet_p99():
    return rig.done(rig.load(BLOCKS=BLOCKS, DEPTH=64, RATE=5000, WRITES=0.05, SECS=4))["w"]["p99_ms"]


alone = min(quiet_p99() for _ in range(3))
loaders = [rig.load(VOL="bulk", FIRST=k << 14, BLOCKS=1 << 14, DEPTH=1024, WRITES=1, SEQ=1, SECS=8) for k in range(2)]
time.sleep(3)
beside = quiet_p99()
if any(rig.done(it)["errors"] for it in loaders):
    sys.exit("set-up failed: the bulk load had errors")
verdict(beside <= 3 * alone, f"p99 of writes: {alone} ms alone, {beside} ms beside a bulk load")
