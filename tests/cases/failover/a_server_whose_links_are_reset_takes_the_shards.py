"""A firewall on one server's host begins to reject the servers' port, with TCP resets. The host still reaches the coordinators.

That is a single failure, so calls must go on through the other servers within 5 s. Instead the cut-off server takes each reset for
its partner's death, drops its sound partners with no verdict, and is left as the only copy of shards that nobody can reach.

With `control`, the firewall drops the same packets in silence.
"""

import os
import sys
import time

os.environ["ONECOPY_TRIAL"] = "1"
from hosts import Rig, history, sh, verdict, wrong_blocks

ACTION = "drop" if sys.argv[-1] == "control" else "reject with tcp reset"
SECONDS = 20

rig = Rig(servers=4, nodes=2, hosts=True)
rig.run("volume", "create", "v", "--size", "1GiB")
logs = [f"{rig.tmp}/calls-{k}" for k in range(2)]
load = dict(DEPTH=4096, RATE=200, WRITES=0.3, SECS=6, TIMEOUT=SECONDS - 5)
nodes = [rig.load(f"n{k}", ME=k + 1, LOG=logs[k], **load) for k in range(2)]
time.sleep(3)
before = len(rig.log(3))

rules = "".join(f"tcp {side} 7400 tcp flags & rst == 0 {ACTION}\n" for side in ("dport", "sport"))
chains = "".join(f"chain {it} {{ type filter hook {it} priority 0;\n{rules}}}\n" for it in ("input", "output"))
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
    f"of {len(calls)} calls {failed} failed, and the longest took {longest:.1f} s",
)
