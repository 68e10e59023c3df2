"""A limited credential must not cost another volume's writer its receipt: a retried write is answered, and applies once.

Steps: a node of the C library writes a block of `ledger`, and the answer is lost (its connections are cut for a moment). Meanwhile a
credential that may write only `scratch` sends 45,000 discards to the same shard from 40 node ids, each with
`number == confirmed_below`. Then the path is mended, and the library retries.
Must hold: the write succeeds. With `control` the same discards have rising numbers and confirm nothing, so the limit applies to them.
"""

from limited import *

import threading

cluster_on_hosts()
for name in ("ledger", "scratch"):
    oc("volume", "create", name, "--size", "1GiB", check=True)
tls = issue("tenant", "scratch")
seen = cluster_map(tls)
shard = locate(seen, "ledger", 0)[1]
server = shard.primary[0]
blocks = [
    block
    for stripe in range(8192)
    if locate(seen, "scratch", 16 * stripe)[1] is shard
    for block in range(16 * stripe, 16 * stripe + 16)
]
filler = Node("scratch")  # A discard of an unwritten block leaves no receipt.
assert all(filler.write(block, stamp(1)) for block in blocks)
filler.lib.onecopy_volume_free(filler.volume), filler.lib.onecopy_client_free(filler.client)
victim = Node("ledger")
assert victim.write(0, stamp(1))
ports = subprocess.run("ss -Htnp state established".split(), capture_output=True, text=True).stdout
own = [
    line.split()[2].rsplit(":", 1)[1]
    for line in ports.splitlines()
    if f"pid={os.getpid()}," in line and f":{7400 + server}" in line.split()[3]
]
links = [wire.node(tls, server, seed + 1) for seed in range(40)]
time.sleep(1.5)


def discard(number, count):
    confirmed = 1 if CONTROL else number
    return v(3, number, confirmed, count, 0, wire.MASK, 0, 0, 0, 2, 0)


def bodies(at, turn):
    counts = range(turn * 10, turn * 10 + 10)
    return [
        request(seen, "scratch", blocks[(at * 10 + n % 10) % len(blocks)], discard(n + 1 if CONTROL else 1, n), n + 1)
        for n in counts
    ]


rounds = [[bodies(at, turn) for at in range(40)] for turn in range(112)]
assert victim.write(0, stamp(2))
nft(
    f"add table inet cut\nadd chain inet cut out {{ type filter hook output priority 0; }}\nadd rule inet cut out tcp dport {{ {','.join(own)} }} drop"
)
result, kinds = [], {}
began = time.monotonic()
writer = threading.Thread(target=lambda: result.append("succeeded" if victim.write(0, stamp(3)) else victim.error()))
writer.start()
time.sleep(0.05)
for turn in rounds:
    for link, batch in zip(links, turn):
        link.send(*batch)
    for link in links:
        for _ in range(10):
            while (frame := Reader(link.receive())).number() != 0:
                pass
            kind = parse_reply(frame).kind
            kinds[kind] = kinds.get(kind, 0) + 1
print(f"the tenant's discards took {time.monotonic() - began:.1f} s: {kinds}")
writer.join()
verdict(result == ["succeeded"], f"the other volume's write, after {time.monotonic() - began:.1f} s: {result[0]}")
