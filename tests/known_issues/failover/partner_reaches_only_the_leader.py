"""`ok-to-stop` relies on a partner that reaches the leading coordinator and no other, although a lone server needs a majority.

Server 1 is cut from the two followers, and server 0 is stopped if `ok-to-stop` agrees. With the further argument `control`,
nothing is cut.

Must hold: the stop is refused, or no write fails after it."""

from hosts import *

rig = Rig(3, 4, hosts=True, ram="2MiB", seats=["n1", "n2", "n3"], poll="0s")
rig.run("volume", "create", "v", "--size", "1GiB")
rig.fill(1024)
leader = next(it["id"] for it in rig.ask("status")["coordinators"] if it["leader"])
followers = [seat for seat in rig.seats if seat != rig.seats[leader]]
if "control" not in sys.argv:
    rig.drop(*(f"iifname st{a} oifname st{b}" for seat in followers for a, b in (("s1", seat), (seat, "s1"))))
time.sleep(6)
if rig.run("ok-to-stop", 0, check=False).returncode:
    verdict(True, "ok-to-stop refused")
rig.srv[0].terminate()
rig.srv[0].wait()
errors = rig.fill(1024, DEPTH=1024, TIMEOUT=15)["errors"]
verdict(not errors, f"ok-to-stop agreed, and then {errors} of 1024 writes failed")
