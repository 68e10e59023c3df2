"""With no fault, an engine's `claim` succeeds within 5 s, though another node keeps writing that block.

An engine has the volume with shared access. Eight threads of another node write block 7 in a loop. The engine
claims that block three times, with a timeout of 20 s, as it would before it fills the buffer itself.
With `control` the other node writes the block only once before each claim.
"""

from program import *

import threading

small_cluster()
oc("volume", "create", "db", "--size", "1MiB", check=True)
other, done = Node("db"), threading.Event()
if not other.write(7, stamp(1)):
    sys.exit("set-up failed: " + other.error())


def keep_writing() -> None:
    while not done.is_set():
        other.write(7, stamp(1))


lib, engine = other.lib, c.c_void_p()
SHARED = 2
options = struct.pack("QI4xQI4xQQ", 8 << 20, 20_000, 0, SHARED, 0, 0)
if lib.onecopy_engine_open(os.environb[b"ONECOPY_CLUSTER"], b"db", options, c.byref(engine)):
    sys.exit("set-up failed: " + other.error())
if sys.argv[-1] != "control":
    for _ in range(8):
        threading.Thread(target=keep_writing).start()

bad = 0
for _ in range(3):
    other.write(7, stamp(1))
    time.sleep(0.3)
    began = time.monotonic()
    failed = lib.onecopy_engine_claim(engine, c.c_uint64(7), None)
    took = time.monotonic() - began
    print(f"the claim {'failed' if failed else 'succeeded'} after {took:.3f} s", other.error() if failed else "")
    bad += bool(failed) or took > 5
print("the cluster is", health())
done.set()
print(f"{bad} of 3 claims failed or took over 5 s")
sys.exit(1 if bad else 0)
