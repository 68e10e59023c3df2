"""A read-only credential cannot cause a failover, nor keep another volume's writes waiting for over 5 s (docs/security.md, X2, X4, P6).

Steps: for 25 s, 24 connections to each of three servers send `WhoLeads` with a list of a million shards, which fits one frame.
A node of another volume writes meanwhile. Nothing else is wrong.
Must hold: no shard changes its term, and no write takes over 5 s.
With `control` the frames are just as long and many, but hold a `Witness` with a long signature, which costs a server little.
"""

from limited import *

import threading

LENGTH = 1_000_000
cluster_on_hosts()
for name in ("mine", "other"):
    oc("volume", "create", name, "--size", "64MiB", check=True)
tls = issue("reports", "mine", "--read-only")
seen, end = cluster_map(tls), time.monotonic() + 25


def ask_on(server):
    elsewhere = next(it.id for it in seen.shards if server not in it.home)
    body = (v(5, elsewhere, 0, 0, 1, 0) if CONTROL else v(6)) + v(LENGTH) + bytes([elsewhere]) * LENGTH
    while time.monotonic() < end:
        try:
            link = wire.node(tls, server, int.from_bytes(os.urandom(7), "big"))
            while time.monotonic() < end:
                link.send(body)
                time.sleep(0.5)
        except (OSError, EOFError):
            time.sleep(0.2)


if (child := os.fork()) == 0:
    for server in [0, 1, 2] * 24:
        threading.Thread(target=ask_on, args=[server]).start()
    time.sleep(end - time.monotonic())
    os._exit(0)
node, waits, failed = Node("other", timeout_s=15), [], 0
while (began := time.monotonic()) < end:
    failed += not node.write(len(waits) * 16 % 8192, stamp(1))
    waits.append(time.monotonic() - began)
os.waitpid(child, 0)
changes = sum(after.term - before.term for before, after in zip(seen.shards, cluster_map(tls).shards))
print("status:", health())
verdict(
    not changes and max(waits) < 5,
    f"{changes} changes of term; of {len(waits)} writes, {failed} failed, and the longest took {max(waits):.1f} s",
)
