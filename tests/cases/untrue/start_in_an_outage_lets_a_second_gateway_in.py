"""Servers that start before their network is back must not let a second `nbd --exclusive` oust one that has run all along.

Steps: the servers' ports drop every packet, and the servers restart, as when a rack's hosts boot sooner than its switch.
5 s later the network is back, and a second gateway starts.
Must hold: N5, and docs/engine.md: "After a time in which the servers heard no node at all, it first gives that engine 3 s to come back."
With `control` the servers run through the same outage.
"""

from nbd_rig import *

ROUNDS = 4
_, servers = cluster()
oc("volume", "create", "disk", "--size", "8MiB", check=True)
first = gateway("0", "--cache", "1MiB", "--exclusive")


def set_away(is_away):
    rules = "table inet cut { chain i { type filter hook input priority 0; tcp dport 7400-7402 drop; tcp sport 7400-7402 drop; }; }"
    subprocess.run(["nft", "-f", "-"], input=(rules if is_away else "delete table inet cut").encode(), check=True)


holder, ousted = "0", 0
for name in map(str, range(1, ROUNDS + 1)):
    handle = client(holder)
    handle.pwrite(b"a" * 8192, 0)
    set_away(True)
    if not CONTROL:
        kill(*servers)
        servers = [start("server", k) for k in range(3)]
    time.sleep(5.2 + int(name) / 10)
    set_away(False)
    second = gateway(name, "--cache", "1MiB", "--exclusive")
    try:
        handle.pwrite(b"b" * 8192, 0)
    except nbd.Error as error:
        print(f"second gateway got in: {bool(second)}; the first one's write: {error}")
        kill(first)
        first, holder, ousted = second, name, ousted + 1
    settle()
    time.sleep(3)
print(f"in {ousted} of {ROUNDS} outages a running gateway lost its volume")
sys.exit(1 if ousted else 0)
