"""Site A is lost in a round while neither upgrade is finalized, and only this release's command is at hand.

The second argument is the path of 0.6.0's binary. The promotion must open the replica, 0.6.0 must still run on what
that has stored, and the way back must work once A alone has been finalized.
"""

import two_sites
from two_sites import *

NEW, OLD = BIN, os.path.abspath(sys.argv[2])
BLOCKS = 8192


def use(binary):
    two_sites.BIN = prelude.BIN = binary


def restart(site, binary):
    use(binary)
    site.stop(*site.servers, how=signal.SIGTERM)
    site.stop(*site.coordinators, how=signal.SIGTERM)
    site.boot()


use(OLD)
a, b = Site("A", 1, servers=2, shards=16), Site("B", 2, servers=2, shards=16)
load(a, "db", BLOCKS, 1)
a.must("volume", "replicate", "db", "--to", b.file)
with Node(a, "db") as node:
    node.discard(0, BLOCKS) or sys.exit("set-up failed: " + node.error())
command = a.spawn("replicate", "volume", "replicate", "db", "--to", b.file)
# The command runs in short steps, so that it is met at its work on any machine.
while command.poll() is None:
    command.send_signal(signal.SIGSTOP)
    if any(it["used"] for it in b.ask("snapshot", "list")):
        prelude.stop(command, how=signal.SIGKILL)
        break
    command.send_signal(signal.SIGCONT)
    time.sleep(0.05)
else:
    sys.exit("set-up failed: the round ended unseen")
use(NEW)
if "upgrade and restart it" not in b.show("volume", "promote", "db", "--yes").text:
    verdict(False, "the coordinators of 0.6.0 were not named")
restart(b, NEW)
if b.show("volume", "promote", "db", "--yes").returncode:
    verdict(False, "the promotion failed")
restart(b, OLD)
if contents(b, "db") != [1] * BLOCKS:
    verdict(False, "after going back, the promoted volume differs")
fill(b, "db", [1], 3)
restart(a, NEW)
until(lambda: not a.run("upgrade", "finalize").returncode, 20) or sys.exit("set-up failed: no finalize")
if b.show("volume", "replicate", "db", "--to", a.file, "--yes").returncode:
    verdict(False, "the way back from a cluster of 0.6.0 failed")
a.must("volume", "promote", "db", "--yes")
verdict(contents(a, "db") == [1, 3] + [1] * (BLOCKS - 2), "promoted before the finalize, and moved back")
