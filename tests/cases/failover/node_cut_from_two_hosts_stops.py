"""A node that is cut from two of three hosts must go on through the third.

Steps: three hosts, each with a server and a coordinator, as `init` places them. The nodes' host loses its links to two of them, for 19 s.
It keeps the host of the leading coordinator, or with `follower` that of another. Every process is healthy, and none is revoked.
Two nodes use the whole volume, and six use one block each.
Must hold: V13, D4. It is served through a relay within 5 s, and no call fails.
With `control` only the two servers' ports are cut, and not the coordinators'.
"""

from hosts import *

rig = Rig(servers=3, hosts=True, poll="0s")
rig.run("volume", "create", "v", "--size", "64MiB")
leader = next(it["id"] for it in rig.ask("status")["coordinators"] if it["leader"])
kept = (leader + ("follower" in sys.argv)) % 3
spans = [(0, 8000)] * 2 + [(first, 1) for first in range(0, 6000, 1000)]
loads = [rig.load(FIRST=first, BLOCKS=blocks, WRITES=0.5, RATE=50, SECS=22) for first, blocks in spans]
time.sleep(3)
lost, node = "{" + ",".join(rig.ip(f"s{k}") for k in range(3) if k != kept) + "}", rig.ip("n0")
out, back = ("tcp dport 7400", "tcp sport 7400") if sys.argv[-1] == "control" else ("", "")
rig.drop(f"ip saddr {node} ip daddr {lost} {out}", f"ip saddr {lost} ip daddr {node} {back}")
longest, failed = 0, 0
for (_, blocks), load in zip(spans, loads):
    seen = rig.done(load)
    wait = max(seen["r"]["max_ms"], seen["w"]["max_ms"]) / 1000
    print(f"{blocks} blocks: {wait:.1f} s, {seen['errors']} failed", seen.get("last_error", ""))
    longest, failed = max(longest, wait), failed + seen["errors"]
verdict(longest < 5 and not failed, f"the longest call took {longest:.1f} s, and {failed} failed")
