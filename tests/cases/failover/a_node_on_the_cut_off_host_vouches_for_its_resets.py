"""A firewall on one server's host begins to reject the servers' port, with TCP resets. As usual, it accepts loopback traffic.

A database runs on that host too. It is a single failure, so the other hosts' calls must go on within 5 s. The local node's answer
must not pass for proof that the partners have died.

With `control`, no database runs on that host.
"""

import os
import sys
import time

os.environ["ONECOPY_TRIAL"] = "1"
from hosts import Rig, history, sh, verdict, wrong_blocks

rig = Rig(servers=4, nodes=2, hosts=True, poll="0s")
for volume in ("v", "local"):
    rig.run("volume", "create", volume, "--size", "1GiB")
logs = [f"{rig.tmp}/calls-{k}" for k in range(2)]
load = dict(DEPTH=4096, RATE=200, WRITES=0.3, SECS=6, TIMEOUT=12)
nodes = [rig.load(f"n{k}", ME=k + 1, LOG=logs[k], **load) for k in range(2)]
if sys.argv[-1] != "control":
    rig.load("s3", ME=3, VOL="local", **load)
time.sleep(3)
before = len(rig.log(3))

rules = "".join(f"tcp {side} 7400 tcp flags & rst == 0 reject with tcp reset\n" for side in ("dport", "sport"))
hooks = (("input", "iif"), ("output", "oif"))
chains = "".join(f"chain {it} {{ type filter hook {it} priority 0;\n{way} lo accept\n{rules}}}\n" for it, way in hooks)
sh(*rig.at("s3"), "nft", "-f", "-", input=f"table inet firewall {{\n{chains}}}\n")
for node in nodes:
    rig.done(node)

status, calls = rig.ask("status"), [call for log in logs for call in history(log)]
taken = sum(line.endswith("primary=3") for line in rig.log(3)[before:].splitlines() if "new members" in line)
print("status:", status.get("verdict"), sorted({it["code"] for it in status.get("warnings", [])}))
print(f"the cut-off server took {taken} shards for itself alone")
longest, failed = max(it[3] - it[2] for it in calls), sum(it[5] != 0 for it in calls)
verdict(
    longest < 5 and not failed and not wrong_blocks(calls),
    f"of the other hosts' {len(calls)} calls {failed} failed, and the longest took {longest:.1f} s",
)
