"""A node's round trip grows from nothing to between 140 and 200 ms, and varies in that range, as on a detour over a busy network.

The link is as wide as before. The delay is not always over 170 ms, so the node does not take it for a new route. Nor does it stay
within 15 ms, so each trial of a larger window fails. The window stays at a few blocks, and calls wait ever longer.

What must hold: with 1,000 calls a second, no call fails or takes over 5 s.

Usage: SCRIPT BINARY [LEAST_MS MOST_MS] [control]. With `control` the round trip stays at the most.
"""

import sys
import time

from hosts import HERE, Rig, sh, verdict

CONTROL = sys.argv[-1] == "control"
LEAST_MS, MOST_MS = [int(word) for word in sys.argv[2:] if word.isdigit()] or (140, 200)
BLOCKS, SECONDS, MTU = 8192, 20, 60000


def delay(host, millis, jitter):
    """As `Rig.delay`, but with frames that hold several blocks, so that TCP and the relay cost little."""
    ip = ["ip", "-n", rig.tag + "hub", "link"]
    sh(*ip, "add", "near" + host, "mtu", MTU, "type", "veth", "peer", "name", "far" + host, "mtu", MTU)
    sh(*ip, "set", "near" + host, "up")
    rig.spawn("hub", relay, "st" + host, "near" + host, millis, millis, jitter)
    time.sleep(0.2)
    sh(*ip[:3], "-batch", "-", input=f"link set st{host} nomaster\nlink set far{host} master stbr up\n")


rig = Rig(servers=4, nodes=1, hosts=True, poll="0s", start=False)
with open(f"{rig.dir}/cluster.toml", "r+") as file:
    text = file.read()
    file.seek(0)
    file.write("threads = 1\n" + text)
for host in ("s0", "s1", "s2", "s3", "n0"):
    sh("ip", "-n", rig.tag + "hub", "link", "set", "st" + host, "mtu", MTU)
    sh("ip", "-n", rig.tag + host, "link", "set", "steth", "mtu", MTU)
relay = rig.compile(open(f"{HERE}/delay.c").read(), "delay")
rig.start()
rig.run("volume", "create", "v", "--size", "1GiB")
if rig.fill(BLOCKS)["errors"]:
    sys.exit("set-up failed: the fill had errors")
node = rig.load(DEPTH=16384, RATE=1000, WRITES=0.1, BLOCKS=BLOCKS, SECS=SECONDS, TIMEOUT=10)
time.sleep(2)
delay("n0", *((MOST_MS / 2, 0) if CONTROL else (LEAST_MS / 2, MOST_MS - LEAST_MS)))
time.sleep(SECONDS - 4)
status = rig.ask("status")
seen = rig.done(node)
longest = max(seen[kind]["max_ms"] for kind in "rw") / 1000
codes = sorted({it["code"] for it in status["warnings"]})
print(f"status: {status['verdict']} {codes}, with {status['shards']['displaced']} shards moved")
print(seen)
verdict(longest <= 5 and not seen["errors"], f"the longest call took {longest:.1f} s, and {seen['errors']} failed")
