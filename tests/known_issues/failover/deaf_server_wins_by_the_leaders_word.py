"""The leading coordinator alone says which servers are silent, so a deaf server of two can throw out a partner that could serve.

No node runs. Server 1 is cut from the leader, and server 0 from all but the coordinators. Then a node starts. With the further
argument `control`, server 1 is not cut from the leader.

Must hold: no write fails, as server 1 reaches the node and a majority of the coordinators."""

from hosts import *

rig = Rig(2, 4, hosts=True, ram="2MiB", seats=["n1", "n2", "n3"], poll="0s")
rig.run("volume", "create", "v", "--size", "1GiB")
time.sleep(3)
leader = next(it["id"] for it in rig.ask("status")["coordinators"] if it["leader"])
cuts = [("s0", "s1"), ("s0", "n0")]
if "control" not in sys.argv:
    cuts.append(("s1", rig.seats[leader]))
rig.drop(*(f"iifname st{a} oifname st{b}" for cut in cuts for a, b in (cut, cut[::-1])))
time.sleep(8)
errors = rig.fill(1024, DEPTH=1024, TIMEOUT=12)["errors"]
leads = [it["leads"] for it in rig.ask("status")["servers"]]
verdict(not errors, f"the servers lead {leads} shards, and {errors} of 1024 writes failed")
