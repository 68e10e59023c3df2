"""A server that neither nodes nor its partner can reach takes the shards from the healthy one, if the coordinators elect a leader just then.

Two servers, and a node that writes throughout. Server 0 stops getting packets from its partner and from nodes, and still talks with the
coordinators. Their leader is killed 0.6 s later, and the other two elect another. Both servers' proposals then race, since the
500 ms that a deaf server defers have passed. Up to six rounds. With `control` as a further argument the leader is not killed.

Must hold (P6: the mirror is in sync, and a majority of the coordinators is up): no write fails, and none waits for over 5 s."""

from scene import *
from concurrent.futures import ThreadPoolExecutor

DEAF = 4242  # the packet filter tells server 0's sockets by their group
STRIPES = range(0, 1024, 16)
coordinators, servers = form(2)
stop(servers[0])
nft(
    "table ip marks { chain output { type filter hook output priority 0; meta skgid %d tcp dport 7400 ct mark set 1; }; }"
    % DEAF
)
start("server", 0, via=("setpriv", "--regid", str(DEAF), "--clear-groups"))
node = Db("db", timeout_s=20)


def write_for_a_while(block: int) -> tuple[bool, float]:
    end, longest = time.monotonic() + 4, 0.0
    while (began := time.monotonic()) < end:
        if not node.put(block, 1):
            return False, time.monotonic() - began
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.1)
    return True, longest


for turn in range(6):
    need(settle(40), "the cluster did not settle")
    leader = next(it["id"] for it in status()["coordinators"] if it["state"] == "leader")
    with ThreadPoolExecutor(len(STRIPES)) as pool:
        results = pool.map(write_for_a_while, STRIPES)
        time.sleep(1)
        nft(
            "table ip cut { chain output { type filter hook output priority 1; ip daddr 127.0.0.1 tcp dport 7400 drop; ct mark 1 tcp sport 7400 drop; }; }"
        )
        if "control" not in sys.argv:
            time.sleep(0.6)
            kill(coordinators[leader])
        results = list(results)
    failed, longest = sum(not ok for ok, _ in results), max(wait for _, wait in results)
    print(f"round {turn}: {failed} of {len(STRIPES)} writers failed; the longest wait was {longest:.1f} s; {health()}")
    if failed or longest > 5:
        finish(False, f"writers that failed, in round {turn}: {failed} of {len(STRIPES)}, after {longest:.1f} s")
    nft("delete table ip cut")
    if "control" not in sys.argv:
        coordinators[leader] = start("coordinator", leader)
finish(True, "no write failed or waited for over 5 s in six rounds")
