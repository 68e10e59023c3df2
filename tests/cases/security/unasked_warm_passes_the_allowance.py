"""An attached engine's credential may hold no more grants of unwritten blocks than its allowance (docs/security.md).

Steps: two servers with 16 MiB of `ram`, and a thin, empty volume of 1 TiB. A node with a credential for it attaches it. For one unwritten
block after another it sends `Warm`, though nothing was offered, and then `Read`. It writes nothing, and gives no grant back.
Must hold: it gets no more grants in the shard than the shard's part of the allowance.
With `control` it sends no `Warm`.
"""

from limited import *

import hashlib

SHARDS = 1
cluster = cluster_on_hosts(servers=2)
oc("volume", "create", "v", "--size", "1TiB", check=True)
tls = issue("app", "v")
seen, link = cluster_map(tls), wire.node(tls, 0, 7)
mine = [it.id for it in seen.shards if it.primary[0] == 0][:SHARDS]
me = int.from_bytes(hashlib.sha256(struct.pack("<Q", 7) + b"app").digest()[:8], "little")
orders = coordinator(tls, seen.leader, purpose=1)
orders.send(v(7, 0, 4, 12345, seen.revision, 1, seen.volumes["v"].id) + wire.text("v") + v(7, me) + option(None))
if not until(lambda: cluster_map(tls).volumes["v"].engine == me, 10):
    sys.exit("set-up failed: the volume is not attached")
seen = cluster_map(tls)
base, generation = seen.volumes["v"].id << 40, seen.volumes["v"].generation
time.sleep(2)


def resident():
    return int(open(f"/proc/{cluster.processes['server-0'].pid}/statm").read().split()[1]) * 4 >> 10


def stripes():
    for block in range(0, 1 << 27, 16):
        if wire.shard_of(base | block, len(seen.shards)) in mine:
            yield block


def requests(blocks, action):
    bodies = (request(seen, "v", block, action, generation=generation) for block in blocks)
    return b"".join(struct.pack("<IBB", len(it), 0, it[1] + at) + it[2:] for it in bodies for at in range(16))


before, asked, granted, source = resident(), 0, 0, stripes()
allowed, warmed = len(mine) * (1 << 21) // len(seen.shards), []
while asked < 2 * allowed:
    warmed.append([next(source) for _ in range(8)])
    CONTROL or link.tls.sendall(requests(warmed[-1], v(12)))
    link.send(v(3, 1, seen.revision))
    if len(warmed) > 4:
        link.tls.sendall(requests(warmed.pop(0), READ))
        for _ in range(128):
            while (frame := Reader(link.receive())).number() != 0:
                pass
            frame.numbers(3)
            asked, granted = asked + 1, granted + frame.byte()
verdict(
    granted <= allowed < asked,
    f"{granted} of {asked} unwritten blocks were granted in {len(mine)} shards, which allow {allowed}; "
    f"the server grew from {before} to {resident()} MiB",
)
