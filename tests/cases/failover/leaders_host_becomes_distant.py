"""Within 5 s of one host's link becoming slow, calls succeed again, also if that host's coordinator leads.

`init` puts the coordinators on the servers' hosts. All that the leader's host sends or is sent is held back by $DELAY_MS.
The other two hosts and the nodes stay near each other. It is a race, so it has several tries. With `control` it is a follower's host."""

from hosts import *

waits = []
for _ in range(int(os.environ.get("TRIES", 10))):
    rig = Rig(servers=3, nodes=1, hosts=True, poll="0s")
    rig.run("volume", "create", "v", "--size", "64MiB")
    nodes = [rig.load(ME=k, BLOCKS=1024, WRITES=0.5, THREADS=8, RATE=30, SECS=9) for k in range(4)]
    time.sleep(3)
    leader = next(row["id"] for row in rig.ask("status")["coordinators"] if row["leader"])
    rig.delay(f"s{(leader + 1) % 3 if sys.argv[-1] == 'control' else leader}", os.environ.get("DELAY_MS", 450))
    done = [rig.done(node) for node in nodes]
    waits.append(round(max(it[kind]["max_ms"] for it in done for kind in "rw") / 1000, 1))
    print(f"{sum(it[kind]['n'] for it in done for kind in 'rw')} calls, of which the longest took {waits[-1]} s", flush=True)
    rig.close()
    if waits[-1] > 5:
        break
verdict(max(waits) <= 5, f"the longest calls took {waits} s")
