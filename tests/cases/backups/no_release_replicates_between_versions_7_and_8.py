"""Once one of two sites has finalized its upgrade and the other has not, no release's command can send a round.

The second argument is the path of 0.6.0's binary. Both clusters run this release, and only the replica's has been
finalized. This release's command says to use the last release's, which the finalized cluster refuses.

It must hold that one of the two commands sends a round. With `control`, neither cluster is finalized.
"""

import two_sites
from two_sites import *

NEW, OLD = BIN, os.path.abspath(sys.argv[2])


def use(binary):
    two_sites.BIN = prelude.BIN = binary


use(OLD)
a, b = Site("A", 1, servers=2, shards=16), Site("B", 2, servers=2, shards=16)
load(a, "db", 256, 1)
a.must("volume", "replicate", "db", "--to", b.file)
use(NEW)
for site in a, b:
    site.stop(*site.servers, how=signal.SIGTERM)
    site.stop(*site.coordinators, how=signal.SIGTERM)
    site.boot()
if not IS_CONTROL:
    until(lambda: not b.run("upgrade", "finalize").returncode, 20) or sys.exit("set-up failed: no finalize")
for binary in NEW, OLD:
    use(binary)
    if not a.show("volume", "replicate", "db", "--to", b.file).returncode:
        verdict(True, "a round was sent")
verdict(False, "neither command sends a round")
