"""A network outage of the servers must not let a second `nbd --exclusive` take the volume from one that has run all along.

Steps: all three servers' ports drop every packet for 5 s. Meanwhile a second gateway starts, as a supervisor on a standby host would have it. No server restarts.
Must hold: N5, "a second gateway is refused while the first lives", and S1: a cut costs only time.
It is a race. With `control` the second starts 3 s after the servers are back.
"""

from nbd_rig import *

ROUNDS = 10
_, servers = cluster()
oc("volume", "create", "disk", "--size", "8MiB", check=True)
gateway("0", "--cache", "1MiB", "--exclusive")


def set_away(is_away):
    rules = "table inet cut { chain i { type filter hook input priority 0; tcp dport 7400-7402 drop; tcp sport 7400-7402 drop; }; }"
    subprocess.run(["nft", "-f", "-"], input=(rules if is_away else "delete table inet cut").encode(), check=True)


holder, ousted = "0", 0
for name in map(str, range(1, ROUNDS + 1)):
    handle = client(holder)
    handle.pwrite(b"a" * 8192, 0)
    set_away(True)
    time.sleep(2)
    if CONTROL:
        time.sleep(3)
        set_away(False)
        time.sleep(3)
    second = spawn(
        name, BIN, "nbd", "disk", "--socket", f"{name}.sock", "--cache", "1MiB", "--exclusive", stdout=subprocess.PIPE
    )
    if not CONTROL:
        time.sleep(3 + int(name) / 10)
        set_away(False)
    got_in = second.stdout.readline().startswith(b"ready")
    try:
        handle.pwrite(b"b" * 8192, 0)
    except nbd.Error as error:
        print(f"second gateway got in: {got_in}; the first one's write: {error}")
        holder, ousted = name, ousted + 1
    settle()
print(f"in {ousted} of {ROUNDS} outages a running gateway lost its volume")
sys.exit(1 if ousted else 0)
