"""A read-only credential must not be able to take a server's memory, with the number of shards that `init` gives.

Steps: two servers with 16 MiB of `ram`, and a thin, empty volume of 1 TiB. One connection with a read-only credential sends `Reclaim`
for one unwritten block after another, reads every reply, and gives no grant back. Then the credential is revoked.
Must hold: the server grows by no more than 256 MiB, twice what docs/security.md lets one credential take in buffers.
With `control` the cluster has 16 shards, as `init` used to give.
"""

from limited import *

cluster = cluster_on_hosts(servers=2, **{"shards": 16} if CONTROL else {})
oc("volume", "create", "v", "--size", "1TiB", check=True)
tls = issue("reports", "v", "--read-only")
seen, link = cluster_map(tls), wire.node(tls, 0, 7)


def resident():
    return int(open(f"/proc/{cluster.processes['server-0'].pid}/statm").read().split()[1]) * 4 >> 10


def stripes():
    """The requests for each stripe that server 0 leads."""
    for block in range(0, 1 << 27, 16):
        if locate(seen, "v", block)[1].primary[0] == 0:
            body = request(seen, "v", block, v(2, 0) + bytes(8))
            yield b"".join(struct.pack("<IBB", len(body), 0, body[1] + at) + body[2:] for at in range(16))


before, began, asked, source = resident(), time.monotonic(), 0, stripes()
while asked < 18_000_000 and time.monotonic() - began < 150:
    link.tls.sendall(b"".join(next(source) for _ in range(64)))
    asked += 1024
    link.tls.settimeout(0)
    try:
        while link.tls.recv(1 << 16):
            pass
    except wire.ssl.SSLWantReadError:
        link.tls.settimeout(30)
took, most = time.monotonic() - began, resident()
oc("credential", "revoke", tls.serial, check=True)
time.sleep(10)
print(f"10 s after the credential was revoked it has {resident()} MiB")
verdict(
    most - before <= 256,
    f"with {len(seen.shards)} shards, {asked} requests in {took:.0f} s grew the server from {before} to {most} MiB",
)
