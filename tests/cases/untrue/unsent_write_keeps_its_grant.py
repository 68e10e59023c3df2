"""A write ends its block's grant, so `holds` must not vouch for a buffer whose write has failed.

Steps: an engine with shared access takes a block, changes its buffer, and writes that with a timeout of 100 ms, while the servers
restart. The write fails unsent. Afterwards the engine asks `holds`, as before each use of a buffer.
Must hold: E3, and docs/engine.md: a grant "ends ... when you make another request for its block"; onecopy.h: a write "ends its grant".
With `control` the servers are paused first, so the write is sent before it fails.
"""

from program import *

SHARED, NUMBER = 2, 7
_, servers = small_cluster()
settle(30)
oc("volume", "create", "db", "--size", "8MiB", check=True)
other = Node("db")
lib, engine, hasty = other.lib, c.c_void_p(), c.c_void_p()
lib.onecopy_engine_holds.restype = c.c_bool
options = struct.pack("QI4xQI4xQQ", 8 << 20, 20_000, 0, SHARED, 0, 0)
if lib.onecopy_engine_open(os.environb[b"ONECOPY_CLUSTER"], b"db", options, c.byref(engine)):
    sys.exit("set-up failed: " + other.error())
lib.onecopy_engine_with_timeout(engine, c.c_uint64(100_000), c.byref(hasty))
answer = (c.c_uint64 * 3)()
time.sleep(2)
if lib.onecopy_engine_write(engine, c.c_uint64(NUMBER), stamp(1), None, answer) or not answer[1]:
    sys.exit("set-up failed: no grant")
grant = c.c_uint64(answer[1])
for server in servers:
    server.send_signal(signal.SIGSTOP if sys.argv[-1] == "control" else signal.SIGKILL)
time.sleep(0.2)
if not (code := lib.onecopy_engine_write(hasty, c.c_uint64(NUMBER), stamp(2), None, answer)):
    sys.exit("set-up failed: the write succeeded")
print("the write:", code, other.error())
stop(*servers, how=signal.SIGKILL)
servers = [start("server", k) for k in range(3)]
time.sleep(8)
holds = lib.onecopy_engine_holds(engine, grant)
print(f"holds: {holds}; the buffer has 2, and the block {struct.unpack('>Q', other.read(NUMBER)[:8])[0]}")
sys.exit(1 if holds else 0)
