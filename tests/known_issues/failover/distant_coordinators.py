"""The coordinators are 540 ms apart, and a server is killed. A further argument gives another round trip.

Must hold: no write of a steady load fails, though it may wait for 20 s."""

from hosts import *

rig = Rig(3, 4, hosts=True, ram="2MiB", seats=["n1", "n2", "n3"], poll="0s")
rig.run("volume", "create", "v", "--size", "1GiB")
rig.fill(1024)
node = rig.load(RATE=10, DEPTH=1024, WRITES=1, BLOCKS=1024, SECS=22, TIMEOUT=20)
time.sleep(2)
for seat in rig.seats:
    rig.delay(seat, int(sys.argv[2] if sys.argv[2:] else 540) // 4)
time.sleep(15)
rig.srv[0].kill()
errors = rig.done(node)["errors"]
verdict(not errors, f"{errors} writes failed")
