"""One server's link drops large packets, so it hears each new leader, and never that leader's map.

Must hold: the lead does not go round for as long as that lasts. With `named`, `status` names the sick link meanwhile."""

from hosts import *

rig = Rig(servers=4, nodes=1, hosts=True, poll="0s")
rig.run("volume", "create", "v", "--size", "64MiB")
node = rig.load(BLOCKS=1024, WRITES=0.5, THREADS=8, RATE=20, SECS=20)
time.sleep(3)
rig.drop(*(f"ip {end} {rig.ip('s3')} ip length > 1400" for end in ("saddr", "daddr")))
rig.done(node)
status = rig.ask("status")
assert status["shards"]["unprotected"], "set-up failed: the server is not out"
warnings = [it["code"] for it in status["warnings"]]
moves = sum(open(f"{rig.tmp}/coordinator-{k}.log").read().count("a server cannot reach") for k in range(3))
verdict("link-sick" in warnings if "named" in sys.argv else 1 <= moves <= 5, f"the lead moved {moves} times; {warnings}")
