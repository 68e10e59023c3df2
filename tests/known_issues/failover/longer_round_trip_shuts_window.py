"""A link whose round trip has grown, but which loses nothing and has all its bandwidth, must cost a few round trips and no error.

Steps: two servers, and a node that scans 2,048 unwritten blocks, whose answers are too small for TCP's own window to matter. Then all
that one server sends is delayed by 200 ms, as after a change of route. The node goes on with a light load for 8 s, and then queues
the same scans, with the default timeout of 30 s. As a control, a node that connects only then does the same.

Must hold: no scan fails, and the first node takes no more than 5 s longer than the second.
Usage: python3 longer_round_trip_shuts_window.py BINARY, as root. It needs the folder check/ beside it.
"""

import ctypes
import random
import sys
import time
from ctypes import byref, c_uint64, c_void_p
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "check"))
from cluster import Cluster, isolate

BLOCKS, READ, SCAN = 2048, 0, 1
home, _ = isolate()
cluster = Cluster(Path(sys.argv[1]), home, home, 2, {"read_ahead": "off"})
cluster.threads = [1]
for name in cluster.servers:
    with cluster.killed(name):
        pass
    cluster.settle()
cluster.must("volume", "create", "v", "--size", BLOCKS * 8192)
library = ctypes.CDLL(str(cluster.binary.parent / "libonecopy.so"))


def connect() -> c_void_p:
    client, volume, queue = c_void_p(), c_void_p(), c_void_p()
    assert not library.onecopy_connect(bytes(cluster.file), None, byref(client))
    assert not library.onecopy_volume_open(client, b"v", byref(volume))
    assert not library.onecopy_volume_queue(volume, c_uint64(BLOCKS), byref(queue))
    return queue


def ask(queue: c_void_p, operation: int = SCAN, blocks: range = range(BLOCKS)) -> tuple[float, int]:
    """Gives the time taken, and the number of requests that failed."""
    start, failed, completion = time.monotonic(), 0, (c_uint64 * 6)()
    for block in blocks:
        assert not library.onecopy_queue_submit(queue, (c_uint64 * 6)(block, operation, block))
    for _ in blocks:
        assert not library.onecopy_queue_next(queue, 60_000_000, completion)
        failed += completion[1] & 0xFFFFFFFF != 0
        library.onecopy_page_release(c_void_p(completion[5]))
    return time.monotonic() - start, failed


old_node = connect()
assert not ask(old_node)[1]
with cluster.delayed("s0", 200, 0):
    until = time.monotonic() + 8
    while time.monotonic() < until:
        ask(old_node, READ, range(random.randrange(256), BLOCKS, 256))
        time.sleep(0.1)
    seconds, failed = ask(old_node)
    control, control_failed = ask(connect())
    print(f"status: {cluster.status()['verdict']}")
print(
    f"{failed} of {BLOCKS} scans failed, in {seconds:.1f} s; on a node that connected later {control_failed} failed, in {control:.1f} s"
)
sys.exit(bool(failed or control_failed) or seconds > control + 5)
