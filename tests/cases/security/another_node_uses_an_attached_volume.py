"""While an engine has a volume attached, no other node reads or writes it (docs/engine.md, E1). Servers enforce a node's limits, so
they hold for a node that does not use the library (docs/security.md).

Steps: an engine attaches a volume and keeps block 0 in a buffer. Two nodes with credentials of other names, one of them read-only,
put the attachment's generation, which the map shows to all, in their requests. One reads for 12 s, and the other writes once.
Must hold: both are refused, the engine's calls do not wait for them, and its buffer is the block's latest while its lease is live.
With `control` they name no generation.
"""

from limited import *

import threading

cluster_on_hosts()
oc("volume", "create", "ledger", "--size", "8MiB", check=True)
fill("ledger", 16, 1)
reader, writer = issue("reports", "ledger", "--read-only"), issue("loader", "ledger")

lib, engine, buffer, answer = c.CDLL(LIBRARY), c.c_void_p(), c.create_string_buffer(BLOCK), c.create_string_buffer(64)
if lib.onecopy_engine_open(os.environb[b"ONECOPY_CLUSTER"], b"ledger", None, c.byref(engine)):
    sys.exit("set-up failed: the engine has not attached")
lib.onecopy_engine_take(engine, c.c_uint64(0), buffer, answer)

seen = cluster_map(reader)
generation = None if CONTROL else seen.volumes["ledger"].generation
server = locate(seen, "ledger", 0)[1].primary[0]
served, end = [], time.monotonic() + 12


def read_on():
    link = wire.node(reader, server, 1)
    while time.monotonic() < end:
        served.extend(
            ask(link, request(seen, "ledger", block, READ, generation=generation)).kind == "Block"
            for block in range(16)
        )
        time.sleep(0.01)


thread, waits = threading.Thread(target=read_on), []
thread.start()
while (began := time.monotonic()) < end:
    lib.onecopy_engine_write(engine, c.c_uint64(1 + len(waits) % 15), stamp(2), None, None)
    waits.append(time.monotonic() - began)
thread.join()
print(f"the read-only node was served {sum(served)} of {len(served)} reads")
print(f"meanwhile the engine made {len(waits)} writes, of which the longest took {max(waits):.2f} s")

wrote = ask(wire.node(writer, server, 1), request(seen, "ledger", 0, write(stamp(3)), generation=generation)).kind
stored = c.create_string_buffer(BLOCK)
is_live = lib.onecopy_engine_lease(engine, None) == 2
lib.onecopy_engine_read_uncached(engine, c.c_uint64(0), stored, None)
is_stale = is_live and stored.raw != buffer.raw
print(f"the other node's write: {wrote}; the engine's lease is live: {is_live}")
verdict(
    not any(served) and wrote != "Written" and not is_stale,
    f"{sum(served)} reads and {int(wrote == 'Written')} writes of other nodes succeeded; {int(is_stale)} trusted buffers are stale",
)
