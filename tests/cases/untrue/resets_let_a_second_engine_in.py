"""Half a second of TCP resets must not let a plain open oust a running engine.

Steps: an engine has the volume, and a standby on another host tries a plain exclusive open ten times a second.
The holder's firewall resets its connections to the servers for 0.5 s, as in a reload of its rules.
Must hold: docs/engine.md, `open` "succeeds once that engine has ended or been silent for 3 s"; N5 says the same of gateways.
With `control` the firewall drops the packets instead, for as long.
"""

from hosts import *

import ctypes as c
import select

if sys.argv[-1] == "engine":
    lib, engine = c.CDLL(LIBDIR + "/libonecopy.so"), c.c_void_p()
    while lib.onecopy_engine_open(os.environb[b"ONECOPY_CLUSTER"], b"db", None, c.byref(engine)):
        time.sleep(0.1)
    print("attached", flush=True)
    time.sleep(240)

ROUNDS, ousted = 3, 0
ACTION = "drop" if sys.argv[-1] == "control" else "reject with tcp reset"
RULES = f"table inet x {{ chain i {{ type filter hook input priority 0; tcp flags & rst != 0 accept; tcp sport 7400 {ACTION}; }}; }}"
rig = Rig(servers=3, hosts=True, poll="0s")
rig.run("volume", "create", "db", "--size", "8MiB")
for _ in range(ROUNDS):
    holder = rig.spawn("n0", sys.executable, __file__, BIN, "engine")
    holder.stdout.readline()
    standby = rig.spawn("n1", sys.executable, __file__, BIN, "engine")
    time.sleep(4)
    sh(*rig.at("n0"), "nft", "-f", "-", input=RULES)
    time.sleep(0.5)
    sh(*rig.at("n0"), "nft", "delete", "table", "inet", "x")
    ousted += bool(select.select([standby.stdout], [], [], 4)[0])
    holder.kill()
    standby.kill()
verdict(not ousted, f"in {ousted} of {ROUNDS} rounds a running engine lost its volume after 0.5 s")
