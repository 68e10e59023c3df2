"""Under steady writes, slow coordinator disks hold one server's failover up for many syncs, though no coordinator is lost.

Each sync of the coordinators takes 1.6 s longer. 32 writers each write up to ten times a second, and one of three servers is killed.

Must hold: no write takes over 5 s (P6)."""

from concurrent.futures import ThreadPoolExecutor

from slow_sync import *

_, servers = form_slowable(3)
node = Db("db", timeout_s=20)
write_every_shard(node, 1)
for k in range(3):
    delay(f"coordinator-{k}", 1600)
end = time.monotonic() + 9


def longest_write(block: int) -> float:
    longest = 0.0
    while (began := time.monotonic()) < end:
        is_written = node.put(block, 2)
        longest = max(longest, time.monotonic() - began if is_written else float("inf"))
        time.sleep(0.1)
    return longest


with ThreadPoolExecutor(32) as pool:
    writers = pool.map(longest_write, range(0, 512, 16))
    time.sleep(5)
    kill(servers[1])
    waited = max(writers)
finish(waited < 5, f"the longest write took {waited:.1f} s")
