"""A shrink stalls a healthy primary until its mirror takes over, again and again, and then gives up.

Three million blocks of one shard are written and discarded, so they take no space: a shrink leaves the same
behind as it goes. They lie one to a stripe, which costs the listing about ten times what neighbours do, so that
this fits in minutes. Then the volume is shrunk and grown again, while one caller writes block 0. Nothing fails.

Must hold: both commands succeed, and no server is taken for failed. Needs cc, 3 GB of memory and /dev/shm.
"""

import os

os.environ["TMPDIR"] = "/dev/shm"
from kit import *
import threading

BLOCKS = 3_000_000
FILLER = r"""
#include <stdint.h>
#include <stdlib.h>
typedef struct { uint64_t tag; uint32_t operation; uint64_t block; void *bytes; uint32_t placement; _Bool conditional; uint64_t version; } Request;
typedef struct { uint64_t tag; int status; uint64_t answer[3]; void *page; } Completion;
int onecopy_volume_queue(void *, size_t, void **), onecopy_queue_submit(void *, Request *), onecopy_queue_next(void *, uint32_t, Completion *);
static uint64_t mix(uint64_t x) { x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9; x = (x ^ x >> 27) * 0x94d049bb133111eb; return x ^ x >> 31; }
/* Writes and discards the first block of `count` stripes that volume 1 has in shard 0 of 16. */
int fill(void *volume, long count) {
    static char page[8192] = {1};
    void *queue; Completion done; uint64_t stripe = 0; long open = 0;
    if (onecopy_volume_queue(volume, 400, &queue)) return 1;
    while (count || open) {
        for (; count && open < 398; count--, open += 2) {
            do stripe++; while (mix((1ull << 36) + stripe) >> 60);
            onecopy_queue_submit(queue, &(Request){0, 2, stripe * 16, page, 2});
            onecopy_queue_submit(queue, &(Request){0, 3, stripe * 16});
        }
        for (int wait = 100000; !onecopy_queue_next(queue, wait, &done); wait = 0, open--)
            if (done.status) return 1;
    }
    return 0;
}
"""
oc("init", "127.0.0.1", "127.0.0.2", "--coordinators", "127.0.0.1,127.0.0.2,127.0.0.3", "--ram", "8MiB", check=True)
kept = [line for line in open("cluster.toml") if not line.startswith(("poll =", "threads =", "metrics ="))]
open("cluster.toml", "w").write('poll = "0s"\nthreads = 1\n' + "".join(kept))
boot(2)
oc("volume", "create", "v", "--size", "100TiB", check=True)
node = Node("v")
subprocess.run(
    ["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-xnone", LIBRARY, "-o", "filler.so"],
    input=FILLER.encode(),
    check=True,
)
c.CDLL(LIBRARY, c.RTLD_GLOBAL)
began = time.monotonic()
c.CDLL("./filler.so").fill(node.volume, c.c_long(BLOCKS)) and sys.exit("set-up failed: " + node.error())
print(f"wrote and discarded {BLOCKS} blocks in {time.monotonic() - began:.0f} s")

longest = [0.0]


def write_on() -> None:
    while True:
        began = time.monotonic()
        node.write(0, stamp(1))
        longest[0] = max(longest[0], time.monotonic() - began)


threading.Thread(target=write_on, daemon=True).start()


def failovers():
    return sum(server["failovers"] for server in status()["servers"])


settle(20)
before = failovers()
time.sleep(3)
print(f"control, 3 s without a shrink: longest write {longest[0]:.2f} s, {failovers() - before} shard failovers")

for attempt in (1, 2):
    shrunk = oc("volume", "resize", "v", "--size", "128KiB", "--yes")
    print(f"shrink, attempt {attempt}: {shrunk.text}")
grown = oc("volume", "resize", "v", "--size", "1MiB", "--yes")
print(f"grow: {grown.text}")
count = failovers() - before
print(f"longest write {longest[0]:.2f} s; {count} shard failovers with no fault")
clean_up()
os._exit(bool(shrunk.returncode or grown.returncode or count))
