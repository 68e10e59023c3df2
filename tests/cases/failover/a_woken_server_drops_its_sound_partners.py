"""No database is connected. One server pauses for 2.4 s, runs for a moment, and then stays frozen, as a machine that swaps does.

Only that server has failed, so a database that starts 4 s later must be served. Instead the server, while it was awake, took its
partners' hang-ups for their deaths, and made itself the only copy of all its shards.

With `control`, the server stays frozen from the first.
"""

import os
import signal
import sys
import time

os.environ["ONECOPY_TRIAL"] = "1"
from hosts import Rig, history, verdict

IS_CONTROL = sys.argv[-1] == "control"

rig = Rig(servers=4, poll="0s")
rig.run("volume", "create", "v", "--size", "1GiB")
time.sleep(2)
sick, before = rig.srv[3], [len(rig.log(k)) for k in range(3)]
sick.send_signal(signal.SIGSTOP)
time.sleep(2.4)
if not IS_CONTROL:
    sick.send_signal(signal.SIGCONT)
    time.sleep(0.15)
    sick.send_signal(signal.SIGSTOP)
time.sleep(4)

log = f"{rig.tmp}/calls"
rig.done(rig.load(DEPTH=1024, RATE=200, WRITES=0.3, SECS=2, TIMEOUT=10, LOG=log))
status, calls = rig.ask("status"), history(log)
lines = [line for k in range(3) for line in rig.log(k)[before[k] :].splitlines()]
taken = sum(line.endswith("primary=3") for line in lines if "new members" in line)
print("status:", status.get("verdict"), sorted({it["code"] for it in status.get("warnings", [])}))
print(f"the sick server took {taken} shards for itself alone")
longest, failed = max(it[3] - it[2] for it in calls), sum(it[5] != 0 for it in calls)
verdict(longest < 5 and not failed, f"of {len(calls)} calls {failed} failed, and the longest took {longest:.1f} s")
