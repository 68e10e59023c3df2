"""A coordinator on a slow link passes the lead on only once in 30 s, so it keeps a lead that comes back to it.

The leader's link is delayed by 400 ms each way, and it passes the lead on. Each next leader is killed and restarted until
the slow one leads again. Then a server is killed. With the further argument `control`, no leader is killed.

Must hold: no write of a steady load fails, or takes over 5 s."""

from hosts import *

rig = Rig(3, 4, hosts=True, ram="2MiB", seats=["n1", "n2", "n3"], poll="0s")
rig.run("volume", "create", "v", "--size", "1GiB")
rig.fill(1024)


def leader():
    return next((it["id"] for it in rig.ask("status").get("coordinators", []) if it["leader"]), None)


node = rig.load(RATE=100, DEPTH=1024, WRITES=1, BLOCKS=1024, SECS=30, TIMEOUT=10, LOG=f"{rig.tmp}/ops")
time.sleep(1)
slow = leader()
rig.delay(rig.seats[slow], 400)
time.sleep(5)
end, crashes = time.monotonic() + 15, 0
while "control" not in sys.argv and (current := leader()) != slow and time.monotonic() < end:
    if current is not None:
        rig.co[current].kill()
        rig.co[current].wait()
        rig.coordinator(current)
        crashes += 1
        time.sleep(3)
rig.srv[0].kill()
errors = rig.done(node)["errors"]
longest = max(call[3] - call[2] for call in history(f"{rig.tmp}/ops"))
verdict(
    not errors and longest <= 5,
    f"after {crashes} crashes of a leader, the longest write took {longest:.1f} s, and {errors} failed",
)
