"""Site A is lost in the middle of a shrink. B is promoted at the old size, and the database moves back as the manual says.

The round to A lists what either side has changed, and only then grows A's volume. That ends the shrink, which discards
the blocks past the end. They are in no list, so A keeps zeros for them, and every command exits 0.
It must hold that the volume comes back with every block. With `rollback`, the shrink is the end of a rollback to a
smaller snapshot. In the control, the shrink ends before the site is lost.
"""

from two_sites import *

BLOCKS, KEPT = 4096, 512
a, b = Site("a", 1, servers=2, sync_latency="20ms"), Site("b", 2, servers=2)
load(a, "db", KEPT, 1)
if "rollback" in sys.argv:
    a.must("snapshot", "create", "db@small")
a.must("volume", "resize", "db", "--size", f"{BLOCKS * BLOCK}B")
fill(a, "db", range(KEPT, BLOCKS), 1)
a.must("volume", "replicate", "db", "--to", b.file)

words = ("snapshot", "rollback", "db@small") if "rollback" in sys.argv else ("volume", "resize", "db", "--size", f"{KEPT * BLOCK}B")
shrink = a.spawn("shrink", *words, "--yes")
if IS_CONTROL:
    shrink.wait()
elif not until(lambda: a.volume("db")["blocks"] == KEPT, 30, gap=0) or shrink.poll() is not None:
    sys.exit("set-up failed: the shrink was not seen under way")
prelude.stop(shrink, how=signal.SIGKILL)
a.lose()

b.must("volume", "promote", "db", "--yes")
fill(b, "db", [0], 2)
due = contents(b, "db")
a.boot()
for site, *words in (b, "replicate", "db", "--to", a.file, "--yes"), (a, "promote", "db"), (a, "replicate", "db", "--to", b.file):
    if site.show("volume", *words).returncode:
        verdict(False, "the way back has failed")
found = contents(a, "db")
wrong = [block for block in range(BLOCKS) if found[block : block + 1] != due[block : block + 1]]
verdict(not wrong, f"{len(wrong)} of {BLOCKS} blocks are wrong at A after the move back, and read as {set(found[it] for it in wrong)}")
