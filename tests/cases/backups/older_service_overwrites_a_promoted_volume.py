"""0.6.0's `volume replicate`, which docs/upgrades.md keeps until the finalize, overwrites what this release has promoted.

The service runs on a host 25 ms from B, which is paused as the service starts. B runs this release, and is finalized
meanwhile. This release's command promotes the replica, and a database writes to it. Then the host comes back.

The second argument is the path of 0.6.0's binary. Must hold: B's volume keeps every write. With `cut` the host loses its
link to B instead, and with `unfinalized` B stays in version 7. With `control` the host is struck after its first round.
"""

import functools
from collections import Counter

import two_sites
from two_sites import *

NEW, OLD = BIN, os.path.abspath(sys.argv[2])
BLOCKS, IS_CUT = 256, "cut" in sys.argv


def use(binary):
    two_sites.BIN = prelude.BIN = binary


use(OLD)
a, b = (Site(name, net, servers=2, routed=True, shards=16) for name, net in (("A", 1), ("B", 2)))
far = FarHost(25)
load(a, "db", BLOCKS, 1)
a.must("volume", "replicate", "db", "--to", b.file)
use(NEW)
b.stop(*b.servers, *b.coordinators, how=signal.SIGTERM)
b.boot()

use(OLD)
begun = b.deeds("begin-replication")
service = a.spawn("service", "volume", "replicate", "db", "--to", b.file, "--every", "2s", via=far.via)
use(NEW)
is_due = (lambda: "replicated" in a.log("service")) if IS_CONTROL else (lambda: b.deeds("begin-replication") > begun)
until(is_due, 30, 0.002) or sys.exit("set-up failed: " + a.log("service"))
far.cut(b) if IS_CUT else service.send_signal(signal.SIGSTOP)



@functools.cache
def wake():
    far.heal() if IS_CUT else service.send_signal(signal.SIGCONT)


def insist(*words):
    """A refusal must name the service, and end once that has gone on."""
    if (first := b.show(*words)).returncode:
        "0.6.0's `volume replicate`" in first.text or sys.exit("set-up failed: " + first.text)
        wake()
        until(lambda: not b.show(*words).returncode, 60, 1) or verdict(False, f"{words} stays refused")


if "unfinalized" not in sys.argv:
    insist("upgrade", "finalize")
insist("volume", "promote", "db", "--yes")
with Node(b, "db", timeout_s=5) as database:
    all(database.write(block, 2) for block in range(BLOCKS)) or sys.exit("set-up failed: " + database.error())
    wake()
    until(lambda: service.poll() is not None, 60)
    print(f"the service's exit is {service.poll()}, and it said:\n{a.log('service')}", end="")
    answer = database.read(0)
    print("the database reads:", answer)
if b.volume("db")["attached_to"]:
    prelude.stop(service, how=signal.SIGKILL)
    b.show("volume", "detach", "db", "--take-over")
found = Counter(contents(b, "db"))
verdict(found[2] == BLOCKS and answer == 2, f"{BLOCKS - found[2]} of {BLOCKS} acknowledged writes are gone; {found[1]} blocks have A's bytes")
