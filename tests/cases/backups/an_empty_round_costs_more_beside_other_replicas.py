"""A round that has no block to send is made of one replica, alone and then beside 100 others.

Must hold: the others cost it less than 8 KiB each on the network. That is each one's line in the map, for all the
times that a round reads it, but none of their cuts. What the idle clusters send meanwhile is taken off.
With `control` no other replica is made.
"""

from concurrent.futures import ThreadPoolExecutor

from two_sites import *

OTHERS, ROUNDS = 100, 5
a, b = Site("A", 1), Site("B", 2)


def replicate(number):
    a.must("volume", "create", f"v{number}", "--size", "1MiB")
    a.must("volume", "replicate", f"v{number}", "--to", b.file)


def traffic(work):
    """The bytes on the network during the work, and its seconds."""

    def sent():
        return int(re.search(r"lo:\s*(\d+)", open("/proc/net/dev").read())[1])

    before, began = sent(), time.monotonic()
    work()
    return sent() - before, time.monotonic() - began


def cost_of_a_round():
    idle, span = traffic(lambda: time.sleep(2))
    rounds = [traffic(lambda: a.must("volume", "replicate", "v0", "--to", b.file)) for _ in range(ROUNDS)]
    return min(total - idle * seconds / span for total, seconds in rounds)


replicate(0)
alone = cost_of_a_round()
with ThreadPoolExecutor(4) as pool:
    list(pool.map(replicate, range(1, 1 if IS_CONTROL else OTHERS + 1)))
beside = cost_of_a_round()
verdict(beside - alone < OTHERS * 8192, f"an empty round takes {alone / 1e6:.2f} MB alone, and {beside / 1e6:.2f} MB beside the others")
