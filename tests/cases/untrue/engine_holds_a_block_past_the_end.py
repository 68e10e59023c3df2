"""Once a shrink has returned, an engine with shared access must hold no block past the new end.

Steps: the engine takes a written, a discarded and an unwritten block, and the volume is shrunk to below them. Then it is grown again,
and another node writes all three.
Must hold: after a shrink "no node has a hit there" (docs/commands.md), and a buffer is fresh whenever `holds` is true (docs/engine.md).
With `control` all three blocks are written.
"""

from program import *

SHARED, BLOCKS = 2, {"written": 500, "discarded": 600, "unwritten": 700}
small_cluster()
oc("volume", "create", "db", "--size", "8MiB", check=True)
other = Node("db")
lib, engine = other.lib, c.c_void_p()
lib.onecopy_engine_holds.restype = c.c_bool
for block in (500, 600, 700) if sys.argv[-1] == "control" else (500, 600):
    other.write(block, stamp(1))
if sys.argv[-1] != "control":
    lib.onecopy_discard(other.volume, c.c_uint64(600), c.c_uint64(601))
for block in BLOCKS.values():
    lib.onecopy_evict(other.volume, c.c_uint64(block))
time.sleep(0.5)
if lib.onecopy_engine_open(
    os.environb[b"ONECOPY_CLUSTER"], b"db", struct.pack("QI4xQI4xQQ", 8 << 20, 20_000, 0, SHARED, 0, 0), c.byref(engine)
):
    sys.exit("set-up failed: " + other.error())


def take(block):
    answer = (c.c_uint64 * 3)()
    if lib.onecopy_engine_take(engine, c.c_uint64(block), c.create_string_buffer(BLOCK), answer) or not answer[1]:
        sys.exit("set-up failed: no grant")
    return c.c_uint64(answer[1])


def held():
    return [name for name, grant in grants.items() if lib.onecopy_engine_holds(engine, grant)]


grants = {name: take(block) for name, block in BLOCKS.items()}
oc("volume", "resize", "db", "--size", "1MiB", "--yes", check=True)
time.sleep(3)
print("held after the shrink:", past_the_end := held())
oc("volume", "resize", "db", "--size", "8MiB", check=True)
if not all(other.write(block, stamp(2)) for block in BLOCKS.values()):
    sys.exit("set-up failed: " + other.error())
print(f"{len(past_the_end)} of 3 grants were held past the end, and {len(held())} after another node's write")
sys.exit(1 if past_the_end or held() else 0)
