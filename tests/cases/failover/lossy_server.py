"""One of four servers loses 40% of its packets, in six spells.

Must hold: no call of a steady load fails, or takes over 5 s."""

from hosts import *

rig = Rig(4, 3, hosts=True, poll="0s")
rig.run("volume", "create", "v", "--size", "1GiB")
rig.fill(4096)
logs = [f"{rig.tmp}/ops{it}" for it in range(3)]
load = {"RATE": 400, "DEPTH": 32, "WRITES": 0.2, "BLOCKS": 4096, "SECS": 100}
nodes = [rig.load(f"n{it}", ME=it + 1, LOG=log, **load) for it, log in enumerate(logs)]
for _ in range(6):
    time.sleep(8)
    rig.drop(*(f"ip {end} {rig.ip('s3')} numgen random mod 100 < 40" for end in ("saddr", "daddr")))
    time.sleep(8)
    rig.heal("s3")
errors = sum(rig.done(node)["errors"] for node in nodes)
longest = max(call[3] - call[2] for log in logs for call in history(log))
verdict(not errors and longest <= 5, f"the longest call took {longest:.1f} s, and {errors} failed")
