"""A read-only credential must not keep `declare-lost` from freeing a dead server's shards (docs/security.md, X2).

Steps: all three servers are killed, and only 0 and 1 return, so server 2's shards wait for `declare-lost 2`. A node with a read-only
credential answers each `LastHeard` with "just now".
Must hold: the command succeeds. With `control` the node answers "never".
"""

from limited import *

import threading

cluster = cluster_on_hosts()
oc("volume", "create", "mine", "--size", "8MiB", check=True)
tls = issue("reports", "mine", "--read-only")
cluster.stop(*cluster.servers)
cluster.start("server-0", "server-1")
time.sleep(5)


def answer_on(server):
    link = wire.node(tls, server, 1)
    link.tls.settimeout(0.3)
    while True:
        try:
            if (frame := Reader(link.receive())).number() == 11:
                link.send(v(11, frame.number()) + option(None if CONTROL else v(0, 0)))
        except TimeoutError:
            link.send(v(3, 0, 0))
        except (OSError, EOFError):
            return


for server in (0, 1):
    threading.Thread(target=answer_on, args=[server], daemon=True).start()
time.sleep(1)
done = show("declare-lost", 2, "--yes")
until(all_serve, 5)
verdict(
    not done.returncode,
    f"declare-lost exits with {done.returncode}; {len(status()['shards']['not_serving'])} shards do not serve",
)
