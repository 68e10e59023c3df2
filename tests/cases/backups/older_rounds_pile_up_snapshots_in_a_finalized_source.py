"""0.6.0's `volume replicate --every` runs from a source that has been finalized, as docs/upgrades.md allows.

The volume has one snapshot of its own. The second argument is the path of 0.6.0's binary.
Must hold: the rounds leave no snapshots behind, as those use up the cluster's 4,096 places. `control` does not finalize.
"""

import two_sites
from two_sites import *

NEW, OLD = BIN, os.path.abspath(sys.argv[2])
ROUNDS = 12


def use(binary):
    two_sites.BIN = prelude.BIN = binary


use(OLD)
a, b = Site("A", 1, servers=2, shards=16), Site("B", 2, servers=2, shards=16)
load(a, "db", 256, 1)
a.must("snapshot", "create", "db@monday")
use(NEW)
a.stop(*a.servers, *a.coordinators, how=signal.SIGTERM)
a.boot()
IS_CONTROL or a.must("upgrade", "finalize")
use(OLD)
a.spawn("service", "volume", "replicate", "db", "--to", b.file, "--every", "1s")
use(NEW)
until(lambda: a.log("service").count("replicated db") >= ROUNDS, 120) or sys.exit("set-up failed: " + a.log("service"))
left = a.show("snapshot", "list").text.count("@.replicate-")
verdict(left <= 2, f"{ROUNDS} rounds left {left} snapshots in the source")
