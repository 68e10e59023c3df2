"""A round that only discards passes the estimate of room, and if it is cut short the replica cannot be promoted.

The database drops its data at A. The round's discards take no room at B, as each frees what its keep takes. But a
promotion must write them all again beside the kept copies. Site A is lost late in that round.

It must hold that the round is refused or that the promotion opens the replica, as "a round that would fill a disk does
not begin, so that a promotion has room". With `control`, the round ends before A is lost.
"""

import atexit
from collections import Counter

from two_sites import *

BLOCKS = 8192
a, b = Site("A", 1, servers=2, shards=16), Site("B", 2, servers=2, boot=False, shards=16)
for name in b.servers:
    os.mkdir(f"{b.dir}/{name}", 0o700)
    sh("mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "tmpfs", f"{b.dir}/{name}")
    atexit.register(sh, "umount", "--lazy", f"{b.dir}/{name}")
b.boot()
load(a, "db", BLOCKS, 1)
a.must("volume", "replicate", "db", "--to", b.file)
with Node(a, "db") as node:
    node.discard(0, BLOCKS) or sys.exit("set-up failed: " + node.error())

command = a.spawn("replicate", "volume", "replicate", "db", "--to", b.file)
# The command runs in short steps, so that it is met at its work on any machine.
while not IS_CONTROL and command.poll() is None:
    command.send_signal(signal.SIGSTOP)
    if any((it["used"] or 0) > 0.7 * BLOCKS * BLOCK for it in b.ask("snapshot", "list")):
        command.kill()
        break
    command.send_signal(signal.SIGCONT)
    time.sleep(0.05)
print(f"the round exits {command.wait()}: {a.log('replicate')}")
a.lose()

for flags in (), ("--salvage",):
    b.show("volume", "promote", "db", "--yes", *flags)
    if not b.volume("db")["closed"]:
        found = contents(b, "db")
        verdict(found in ([1] * BLOCKS, [0] * BLOCKS), f"promoted, with these generations: {dict(Counter(found))}")
b.show("snapshot", "list")
verdict(False, "the replica is still closed after two promotions")
