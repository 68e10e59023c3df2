"""A replica keeps a block lost although its source has it, and its promotion reports success.

Both of B's copies of one block rot, and B's scrub lists it. Three rounds then succeed without sending it. Site A is lost, and
`volume promote` exits 0. After a round that succeeds, the promoted volume must have every block.

With `control`, only one copy rots.
"""


from two_sites import *

BLOCKS, VICTIM = 256, 5
a, b = Site("A", 1), Site("B", 2, servers=2, scrub_period="10s")
load(a, "db", BLOCKS, 1)
a.must("volume", "replicate", "db", "--to", b.file)

b.stop(*b.servers, how=signal.SIGTERM)
for server in b.servers[: 1 if IS_CONTROL else 2]:
    with open(f"{b.dir}/{server}/blocks", "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"rot", file.read().index(stamp(VICTIM, 1)) + 100)
        os.fsync(file.fileno())
b.start(*b.servers)


def is_noticed():
    status = b.ask("status")
    return status.get("damage", {}).get("lost_blocks") or any(it["repairs"] for it in status.get("servers", []))


if not until(is_noticed, 60, 0.5):
    sys.exit("set-up failed: the scrub found nothing")
b.show("lost-blocks")
if any([a.show("volume", "replicate", "db", "--to", b.file).returncode for _ in range(3)]):
    verdict(not IS_CONTROL, "a round fails")
a.lose()
promotion = b.show("volume", "promote", "db")
bad = [answer for answer in contents(b, "db") if answer != 1]
verdict(not bad, f"three rounds succeeded, the promotion exited {promotion.returncode}, and {len(bad)} blocks fail their reads: {bad[:1]}")
