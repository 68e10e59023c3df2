"""One of three coordinators is sick. The other two are healthy and reach each other, and yet no server can fail over.

The leader's syncs hang, and it is cut from one follower. It needs its own disk for a majority now, so it commits nothing. But it goes
on sending heartbeats to the other follower, which therefore refuses its vote to the first. It stops only once 256 writes are queued.
Then a server is killed. With `hung` or `cut` as a further argument, the leader has only that fault.

Must hold: every shard takes a write within 5 s of the kill (P6: "a majority of coordinators is up")."""

from slow_sync import *

GROUP = 4240  # the packet filter tells each coordinator's sockets by their group
coordinators, servers = form_slowable(2, via=lambda k: ("setpriv", "--regid", str(GROUP + k), "--clear-groups"))
node = Db("db", timeout_s=30)
write_every_shard(node, 1)
leader = states().index("leader")
follower = (leader + 1) % 3
if "cut" not in sys.argv:
    delay(f"coordinator-{leader}", 1_000_000)
if "hung" not in sys.argv:
    drops = [
        f"meta skgid {GROUP + one} tcp dport {7300 + other} drop;"
        for one, other in ((leader, follower), (follower, leader))
    ]
    nft("table ip cut { chain output { type filter hook output priority 0; %s }; }" % " ".join(drops))
time.sleep(5)
print("coordinators:", states(), health())
kill(servers[1])
failed, waited = write_every_shard(node, 2)
finish(not failed and waited < 5, f"writes that failed: {failed} of 64, after {waited:.1f} s")
