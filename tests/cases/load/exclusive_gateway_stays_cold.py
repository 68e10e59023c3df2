"""Storage RAM must be warm again after a rolling restart, also for a volume that `nbd --exclusive` serves.

Steps: write 8 MiB through a gateway with 1 MiB of cache, a block at a time and in no order, so that it evicts most. Restart each server in turn.
Must hold: F4, "for attached volumes too".
With `control` the gateway is not exclusive.
"""

import random

from nbd_rig import *

_, servers = cluster()
oc("volume", "create", "disk", "--size", "8MiB", check=True)
gateway("a", "--cache", "1MiB", "--shared" if CONTROL else "--exclusive")
handle = client("a")
for block in random.sample(range(1024), 1024):
    handle.pwrite(os.urandom(8192), block * 8192)


def in_ram():
    time.sleep(3)
    return sum(it.get("ram_blocks") or 0 for it in status()["servers"])


before = in_ram()
for k in range(3):
    stop(servers[k])
    start("server", k)
    settle()
    after = in_ram()
print(f"{after} of {before} blocks are in storage RAM again")
sys.exit(1 if after < 0.9 * before else 0)
