"""The takes of a queue that an engine has freed must not leave their blocks counted as the engine's.

Steps: 32 blocks are in storage RAM. An attached engine submits takes of them, and frees the queue, as for a cancelled query.
Must hold: F2, as in 928. The engine never got a buffer or a grant, so `where` names no database node for any of them.
With `control` it collects the completions first, and evicts what it gets.
"""

from program import *

BLOCKS, EVICT = 32, 1
small_cluster()
oc("volume", "create", "db", "--size", "64MiB", check=True)
lib, engine, queue = c.CDLL(LIBRARY), c.c_void_p(), c.c_void_p()
if lib.onecopy_engine_open(os.environb[b"ONECOPY_CLUSTER"], b"db", None, c.byref(engine)):
    sys.exit("set-up failed: cannot attach")
blocks = range(0, 100 * BLOCKS, 100)
for block in blocks:
    lib.onecopy_engine_write(engine, c.c_uint64(block), stamp(block + 1), struct.pack("I4xQ", EVICT, 0), None)
lib.onecopy_engine_queue(engine, c.c_size_t(BLOCKS), c.byref(queue))
for block in blocks:
    if lib.onecopy_queue_submit(queue, struct.pack("QI4xQ24x", block, 0, block)):
        sys.exit("set-up failed: cannot submit")
for _ in blocks if sys.argv[-1] == "control" else ():
    lib.onecopy_queue_next(queue, 5_000_000, completion := (c.c_uint64 * 6)())
    lib.onecopy_engine_evict(engine, c.c_uint64(completion[3]), stamp(completion[0] + 1), False)
lib.onecopy_queue_free(queue)
time.sleep(5)
after = [json.loads(oc("where", "db", block, "--json").stdout)["copies"] for block in blocks]
counted = sum(any(copy["tier"] == "database" for copy in copies) for copies in after)
print(f"{counted} of {BLOCKS} blocks are counted in an engine that holds none")
sys.exit(1 if counted else 0)
