"""A node that has some blocks cached freezes. A second node writes those blocks, and a third loads another volume flat out.

The second node's writes wait for one lease, which is right. A server's memory must stay within its bound meanwhile. Instead each
mirror keeps in memory every block that is written in that time, though those writes have committed.

With `control`, the node does not freeze.
"""

import os
import re
import signal
import sys
import time

os.environ["ONECOPY_TRIAL"] = "1"
from hosts import Rig, verdict

IS_CONTROL = sys.argv[-1] == "control"
RAM, LANE, HELD, LOADED = 8, 64, dict(BLOCKS=128, STEP=16, SEQ=1), 8192
BOUND = RAM * 1.012 + LANE + 1  # MiB, with 1 for the stored blocks


def mebibytes(process):
    return int(re.search(r"RssAnon:\s+(\d+)", open(f"/proc/{process.pid}/status").read())[1]) / 1024


def peak_during(seconds):
    end, peak = time.monotonic() + seconds, 0
    while time.monotonic() < end:
        peak = max(peak, *map(mebibytes, rig.srv.values()))
        time.sleep(0.02)
    return peak


rig = Rig(servers=2, ram=f"{RAM}MiB", start=False, poll="0s")
path = rig.dir + "/cluster.toml"
text = re.sub(r"(?m)^shards = .*\n", "", open(path).read())
open(path, "w").write("threads = 1\nshards = 16\n" + text)
rig.start()
for name in ("v", "bulk"):
    rig.run("volume", "create", name, "--size", "1GiB")

loader = rig.load(VOL="bulk", DEPTH=256, WRITES=1, BLOCKS=LOADED, PLACE=2, SECS=20, ME=3)
calm, peak = peak_during(3), 0
for _ in range(5):
    holder = rig.load(RATE=2000, SECS=30, ME=1, **HELD)
    time.sleep(1)
    if not IS_CONTROL:
        holder.send_signal(signal.SIGSTOP)
    writer = rig.load(DEPTH=128, WRITES=1, TOTAL=128, PLACE=2, ME=2, **HELD)
    peak = max(peak, peak_during(2))
    print("the writes of the cached blocks:", rig.done(writer).get("w"), f"peak {peak:.0f} MiB")
    holder.kill()
print("the load:", rig.done(loader))
verdict(peak <= BOUND, f"a server took {calm:.0f} MiB under the load alone, and then {peak:.0f} MiB; its bound is {BOUND:.0f}")
