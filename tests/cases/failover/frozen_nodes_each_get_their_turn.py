"""A host runs 100 database nodes, as a pool of worker processes does. They all `update` one counter, and so does a node elsewhere.

The host freezes. The other node's next write of that block must wait for one turn and one lease at most. Instead every frozen node in the
block's line is given its turn, one after the other, so the wait grows with their number.

With `control`, the host has one node with 100 threads.
"""

import ctypes
import os
import signal
import sys
import threading
import time

os.environ["ONECOPY_TRIAL"] = "1"
from blocks import IS_CONTROL, LIB, Cluster, Node, verdict

CALLERS, LIMIT = int(os.environ.get("CALLERS", "100")), 5


@ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.POINTER(ctypes.c_uint64))
def increment(_, words):
    words[0] += 1
    return 1


def update(volume):
    start = time.monotonic()
    status = LIB.onecopy_update(volume.handle, ctypes.c_uint64(7), increment, None, None)
    return time.monotonic() - start, status


def count_for_ever(volume):
    while True:
        update(volume)


def run_the_host(ready):
    volumes = [Node(timeout_s=30).open("v") for _ in range(1 if IS_CONTROL else CALLERS)]
    for k in range(CALLERS):
        threading.Thread(target=count_for_ever, args=[volumes[k % len(volumes)]], daemon=True).start()
    os.write(ready, b"r")
    time.sleep(60)


cluster = Cluster(servers=2, threads=1, shards=16)
cluster.boot()
awaited, ready = os.pipe()
host = os.fork()
if not host:
    try:
        run_the_host(ready)
    finally:
        os._exit(0)
try:
    os.close(ready)
    if not os.read(awaited, 1):
        sys.exit("set-up failed: the host's nodes did not start")
    own = Node(timeout_s=30).open("v")
    time.sleep(1)
    calm = max(update(own) for _ in range(10))[0]
    os.kill(host, signal.SIGSTOP)
    wait, status = update(own)
finally:
    os.kill(host, signal.SIGKILL)
    os.waitpid(host, 0)
verdict(wait < LIMIT and not status, f"an update took {calm:.2f} s at most, and {wait:.1f} s once the host had frozen (status {status})")
