"""One coordinator has a slow link. The leader crashes and restarts, and a server is killed at that moment.

The slow link has a round trip of 800 ms, or as many ms as a further argument says.

Must hold: no write of a steady load fails, or takes over 5 s."""

from hosts import *

rig = Rig(3, 4, hosts=True, ram="2MiB", seats=["n1", "n2", "n3"], poll="0s")
rig.run("volume", "create", "v", "--size", "1GiB")
rig.fill(1024)


def leader():
    return next((it["id"] for it in rig.ask("status").get("coordinators", []) if it["leader"]), None)


node = rig.load(RATE=100, DEPTH=1024, WRITES=1, BLOCKS=1024, SECS=16, TIMEOUT=20, LOG=f"{rig.tmp}/ops")
time.sleep(1)
rig.delay(rig.seats[leader()], int(sys.argv[2] if sys.argv[2:] else 800) // 2)
time.sleep(8)
heir = leader()
rig.co[heir].kill()
rig.co[heir].wait()
rig.coordinator(heir)
rig.srv[0].kill()
errors = rig.done(node)["errors"]
longest = max(call[3] - call[2] for call in history(f"{rig.tmp}/ops"))
verdict(not errors and longest <= 5, f"the longest write took {longest:.1f} s, and {errors} failed")
