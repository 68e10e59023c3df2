"""Storage RAM is warm again after a restart for an attached volume, whatever its engine has read before.
At least nine in ten of its blocks must be back.

An engine keeps 5,000 blocks, and evicts 3,192 to storage RAM. It reads the kept ones past its cache, as
a check of its storage would, and then takes each again, so that every buffer has a grant. All servers
are then restarted in turn. With `control` it reads nothing past its cache.
"""

from program import *

BLOCKS, KEPT = 8192, 5000
KEEP, EVICT = 0, 1


def in_ram() -> int:
    return sum(server.get("ram_blocks") or 0 for server in status()["servers"])


def must(code: int) -> None:
    if code:
        sys.exit("set-up failed: " + lib.onecopy_last_error().decode())


oc("init", "127.0.0.1", "127.0.0.2", "127.0.0.3", "--ram", "64MiB", "--threads", 1, "--shards", 24, check=True)
text = "".join(line for line in open("cluster.toml") if not line.startswith(("poll =", "metrics =")))
open("cluster.toml", "w").write('poll = "0s"\n' + text)
_, servers = boot()
oc("volume", "create", "db", "--size", f"{BLOCKS * 8}KiB", check=True)

lib, engine, buffer = c.CDLL(LIBRARY), c.c_void_p(), c.create_string_buffer(BLOCK)
lib.onecopy_last_error.restype = c.c_char_p
must(lib.onecopy_engine_open(os.environb[b"ONECOPY_CLUSTER"], b"db", None, c.byref(engine)))
for block in range(BLOCKS):
    how = struct.pack("I?Q", KEEP if block < KEPT else EVICT, False, 0)
    must(lib.onecopy_engine_write(engine, c.c_uint64(block), stamp(block), how, None))
if sys.argv[-1] != "control":
    for block in range(KEPT):
        must(lib.onecopy_engine_read_uncached(engine, c.c_uint64(block), buffer, None))
for block in range(KEPT):
    must(lib.onecopy_engine_take(engine, c.c_uint64(block), buffer, None))

time.sleep(3)
before = in_ram()
for k in range(3):
    stop(servers[k])
    servers[k] = start("server", k)
    if not settle(40):
        sys.exit("set-up failed: the cluster did not settle")
    time.sleep(3)
end = time.monotonic() + 15
while (after := in_ram()) < 0.9 * before and time.monotonic() < end:
    time.sleep(1)
print(f"{after} of {before} blocks are in storage RAM after a rolling restart")
sys.exit(0 if after >= 0.9 * before else 1)
