"""A salvage that has no snapshot, as on a full disk or with `--fuzzy`, meets many lost blocks.

Must hold: its connections do not grow with their number. `control` lets it take a snapshot.
"""

from blocks import *

LOST = 1000


def mark(block):
    line = b"onecopy: lost block %d\n" % block
    return (line * BLOCK)[:BLOCK]


def dials():
    names, values = (line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


cluster = Cluster(3, threads=1)
cluster.boot(volumes=())
Path("image").write_bytes(b"".join(map(mark, range(LOST))))
cluster.run("volume", "import", "v", "image", "--size", f"{LOST * BLOCK}B", check=False)
before, began = dials(), time.monotonic()
salvaged = cluster.ask("volume", "export", "v", "salvaged", "--salvage", *(() if IS_CONTROL else ("--fuzzy",)))
made, seconds = dials() - before, time.monotonic() - began
len(salvaged.get("lost_blocks", ())) == LOST or sys.exit("set-up failed: the salvage did not list the lost blocks")
verdict(made < LOST / 4, f"{LOST} lost blocks took {made} connections and {seconds:.1f} s")
