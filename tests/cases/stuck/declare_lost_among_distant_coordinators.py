"""The coordinators are 400 ms apart, or as many ms as a further argument says. A server freezes, so its links stay open.

Must hold: `declare-lost` gives it up."""

from hosts import *

rig = Rig(3, 4, hosts=True, ram="2MiB", seats=["n1", "n2", "n3"], poll="0s")
for seat in rig.seats:
    rig.delay(seat, int(sys.argv[2] if sys.argv[2:] else 400) // 4)
rig.srv[0].send_signal(signal.SIGSTOP)
time.sleep(7)
done = rig.run("declare-lost", "0", "--yes", check=False)
verdict(not done.returncode, (done.stdout or done.stderr).strip().splitlines()[-1])
