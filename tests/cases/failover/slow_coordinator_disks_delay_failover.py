"""An election, a takeover and the first write after it cost the time of five syncs, so slow coordinator disks break the 5 s.

Each sync of the coordinators takes 700 ms longer, or as many ms as a further argument says. A server's disk counts as healthy up to
2.25 s, and the manual lets coordinators share the servers' hosts. The leading coordinator and a server are killed together.
From 2 s on, every request that needs a sync times out, and nothing fails over at all.

Must hold: every shard takes a write within 5 s of the kill (P6)."""

from slow_sync import *

coordinators, servers = form_slowable(2)
node = Db("db", timeout_s=30)
write_every_shard(node, 1)
leader = states().index("leader")
for k in range(3):
    delay(f"coordinator-{k}", int(sys.argv[2]) if sys.argv[2:] else 700)
time.sleep(1)
kill(coordinators[leader], servers[1])
failed, waited = write_every_shard(node, 2)
finish(not failed and waited < 5, f"the failover took {waited:.1f} s; writes that failed: {failed} of 64")
