"""Only the link between two of four servers is cut, for longer than `remirror_after`. A third is then drained.
With `pair` there are only those two. With `own`, one of the two is drained.

Must hold: the map comes to rest, with two copies of each shard if there is a place for them, and `status` names the cut.
The drain ends. Once the cut heals, the two share shards again."""

from hosts import *

REMIRROR_AFTER, IS_PAIR = 2, "pair" in sys.argv
DRAINED = 1 if "own" in sys.argv else 3
rig = Rig(2 if IS_PAIR else 4, 3, hosts=True, seats=["n0", "n1", "n2"], start=False, poll="0s")
path = rig.env["ONECOPY_CLUSTER"]
text = re.sub(r"(?m)^(threads|shards|remirror_after) = .*\n", "", open(path).read())
open(path, "w").write(f'threads = 2\nshards = 32\nremirror_after = "{REMIRROR_AFTER}s"\n' + text)
rig.start()
rig.run("volume", "create", "v", "--size", "1GiB")
rig.fill(1024)


def expect(what, holds, lasting=0):
    began = since = time.monotonic()
    while True:
        if not holds(seen := rig.ask("status")):
            since = time.monotonic()
        elif time.monotonic() - since >= lasting:
            return print(f"after {since - began:.0f} s {what}")
        if since - began > 45:
            verdict(False, f"not so after 45 s: {what}; {[it['cause'] for it in seen.get('warnings', [])]}")
        time.sleep(0.2)


def names_the_cut(seen):
    return any(it["code"] == "partners-cut" for it in seen.get("warnings", []))


def is_at_rest(seen):
    return names_the_cut(seen) and (seen["verdict"] == "degraded" if IS_PAIR else seen["settled"])


def has_even_shares(seen):
    shares = [sum(lane["shards"] for lane in it["lanes"]) for it in seen.get("servers", []) if it["id"] != DRAINED]
    return seen.get("settled") and max(shares) - min(shares) <= 2 and not names_the_cut(seen)


expect("the cluster is settled", lambda seen: seen.get("settled"))
rig.drop(*(f"ip saddr {rig.ip(one)} ip daddr {rig.ip(other)}" for one, other in (("s0", "s1"), ("s1", "s0"))))
# Only a node can break the tie, so until one runs the two have no lease.
expect("their shards are unavailable", lambda seen: seen.get("verdict") == "unavailable")
rig.load(RATE=50, DEPTH=8, WRITES=0.2, BLOCKS=1024, SECS=200)
expect("the map is at rest", is_at_rest, lasting=3 * REMIRROR_AFTER)
if not IS_PAIR:
    rig.run("drain", DRAINED)
    expect("the drain has ended", lambda seen: is_at_rest(seen) and not seen["draining"], lasting=REMIRROR_AFTER)
rig.heal("s0")
expect("the shares are even again", has_even_shares)
verdict(True, "the map came to rest")
