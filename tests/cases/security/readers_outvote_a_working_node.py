"""A read-only credential must not be able to put a sound server out, nor delay a failover by more than 1.25 s (docs/security.md).

Steps: a firewall comes up on server 2's host, and keeps its partners and a working node out. It still reaches the coordinators, and one
host with a read-only credential still reaches it. That host has 7 node ids at each server. They return server 2's echoes at once, and
those of servers 0 and 1 after 0.7 s. A node of another volume writes meanwhile.
Must hold: no write waits over 5 s + 1.25 s, and servers 0 and 1 stay in.
With `control` the 7 nodes return every echo at once.
"""

from limited import *

import threading

cluster_on_hosts()
for name in ("mine", "other"):
    oc("volume", "create", name, "--size", "64MiB", check=True)
tls = issue("reports", "mine", "--read-only")
plain_dial = socket.create_connection
socket.create_connection = lambda to, timeout: plain_dial(to, timeout, source_address=("127.0.0.99", 0))
RENEW, ECHO = v(3, 0, 0), v(15, 0, 0, 0, 0, BLOCK) + bytes(BLOCK)


def observe(server, seed):
    link = wire.node(tls, server, seed)
    link.tls.settimeout(0.5)
    while True:
        try:
            if link.receive()[0] == 13:
                time.sleep(0 if CONTROL or server == 2 else 0.7)
                link.send(ECHO)
        except TimeoutError:
            link.send(RENEW)


if (child := os.fork()) == 0:
    for at in range(21):
        threading.Thread(target=observe, args=[at % 3, 1 + at // 3], daemon=True).start()
    time.sleep(60)
    os._exit(0)
node, waits, failed = Node("other", timeout_s=30), [], 0
assert all(node.write(16 * stripe, stamp(1)) for stripe in range(64))
time.sleep(1)
nft("""add table inet cut
add chain inet cut in { type filter hook input priority 0; }
add rule inet cut in tcp dport 7402 ip saddr != 127.0.0.99 drop
add rule inet cut in tcp sport 7402 ip daddr != 127.0.0.99 drop""")
end = time.monotonic() + 25
while (began := time.monotonic()) < end:
    failed += not node.write(len(waits) * 16 % 1024, stamp(2))
    waits.append(time.monotonic() - began)
alone = sum(it.primary[0] == 2 and not it.mirror for it in cluster_map(tls).shards)
print(oc("status").text.split("\nserver  ")[0])
os.kill(child, signal.SIGKILL)
verdict(
    not failed and max(waits) < 6.25,
    f"server 2 is alone on {alone} shards; of {len(waits)} writes, {failed} failed, and the longest took {max(waits):.1f} s",
)
