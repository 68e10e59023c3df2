"""A finalize goes through beside 0.6.0's `volume replicate --every`, which then neither sends a round nor ends.

The second argument is the path of 0.6.0's binary. A command of the release before keeps working after a finalize, or
else holds it back. This one goes on failing, so no supervisor restarts it from the new package. It blames the
coordinators, as it cannot read their refusal. 0.6.0's `snapshot create` fails in the same way.

It must hold that the finalize is held back, or that the service sends a round or ends. `control` does not finalize.
"""

import two_sites
from two_sites import *

NEW, OLD = BIN, os.path.abspath(sys.argv[2])


def use(binary):
    two_sites.BIN = prelude.BIN = binary


use(OLD)
a, b = Site("A", 1, servers=2, shards=16), Site("B", 2, servers=2, shards=16)
load(a, "db", 256, 1)
use(NEW)
for site in a, b:
    site.stop(*site.servers, how=signal.SIGTERM)
    site.stop(*site.coordinators, how=signal.SIGTERM)
    site.boot()
use(OLD)
service = a.spawn("service", "volume", "replicate", "db", "--to", b.file, "--every", "1s")


def rounds():
    return a.log("service").count("replicated db")


until(rounds, 30) or sys.exit("set-up failed: " + a.log("service"))
use(NEW)
for site in () if IS_CONTROL else (a, b):
    site.show("upgrade", "finalize")
# One round may have been under way.
before = rounds() + 1
holds = until(lambda: rounds() > before or service.poll() is not None, 70)
print("the service says:", a.log("service").splitlines()[-1])
verdict(holds, f"after the finalize: {rounds() - before + 1} rounds, and the service's exit is {service.poll()}")
