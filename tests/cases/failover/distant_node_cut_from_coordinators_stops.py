"""A node has a round trip of 520 ms, and is then cut from the coordinators alone for 20 s.

Must hold: no call fails.
With `control` nothing is cut.
"""

from hosts import *

rig = Rig(servers=3, hosts=True, poll="0s")
rig.run("volume", "create", "v", "--size", "64MiB")
load = rig.load(BLOCKS=8000, WRITES=0.5, RATE=30, SECS=26)
time.sleep(3)
rig.delay("n0", 260)
time.sleep(3)
if sys.argv[-1] != "control":
    rig.drop(f"ip saddr {rig.ip('n0')} tcp dport 7300", f"ip daddr {rig.ip('n0')} tcp sport 7300")
seen = rig.done(load)
longest = max(seen["r"]["max_ms"], seen["w"]["max_ms"]) / 1000
verdict(longest < 5 and not seen["errors"], f"the longest call took {longest:.1f} s, and {seen['errors']} failed")
