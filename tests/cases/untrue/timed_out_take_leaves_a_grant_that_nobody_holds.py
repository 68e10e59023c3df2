"""An engine's `take` that has timed out must not leave its block counted as the engine's.

Steps: 32 blocks are in storage RAM. The servers pause for 0.3 s, while an attached engine takes those blocks with a timeout of 50 ms.
Every call fails, so the engine has no buffer and no grant.
Must hold: a block is never "in neither cache while still counted in one". So `where` names no database node for any of them.
With `control` the timeout is 5 s, and the engine evicts what it gets.
"""

from program import *

from concurrent.futures import ThreadPoolExecutor

BLOCKS, EVICT = 32, 1
_, servers = small_cluster()
oc("volume", "create", "db", "--size", "64MiB", check=True)
lib, engine, hasty = c.CDLL(LIBRARY), c.c_void_p(), c.c_void_p()
if lib.onecopy_engine_open(
    os.environb[b"ONECOPY_CLUSTER"], b"db", struct.pack("QI4xQI4xQQ", 8 << 20, 20_000, 0, 0, 0, 0), c.byref(engine)
):
    sys.exit("set-up failed: cannot attach")
lib.onecopy_engine_with_timeout(engine, c.c_uint64(5_000_000 if sys.argv[-1] == "control" else 50_000), c.byref(hasty))
blocks = range(0, 100 * BLOCKS, 100)
for block in blocks:
    lib.onecopy_engine_write(engine, c.c_uint64(block), stamp(block + 1), struct.pack("I4xQ", EVICT, 0), None)


def holders():
    return [json.loads(oc("where", "db", block, "--json").stdout)["copies"] for block in blocks]


def take(block):
    buffer, answer = c.create_string_buffer(BLOCK), (c.c_uint64 * 3)()
    if not (status := lib.onecopy_engine_take(hasty, c.c_uint64(block), buffer, answer)):
        lib.onecopy_engine_evict(engine, c.c_uint64(answer[1]), buffer, False)
    return status


print("before:", holders()[0])
for server in servers:
    server.send_signal(signal.SIGSTOP)
with ThreadPoolExecutor(BLOCKS) as pool:
    statuses = pool.map(take, blocks)
    time.sleep(0.3)
    for server in servers:
        server.send_signal(signal.SIGCONT)
print(sum(map(bool, statuses)), "takes failed")
time.sleep(15)
print("15 s later:", (after := holders())[0], "| audit:", oc("audit").returncode)
counted = sum(any(copy["tier"] == "database" for copy in copies) for copies in after)
print(f"{counted} of {BLOCKS} blocks are counted in an engine that holds none")
sys.exit(1 if counted else 0)
