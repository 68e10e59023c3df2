"""A server is drained. The new holder's disk spoils one of the blocks that it has just got, and that server is restarted.

Must hold (protocol rule 44): the drained server keeps its copy until both holders have read the whole shard. So once
`drain --wait` has succeeded and that server is gone, the block survives the death of the other holder.
Usage: SCRIPT BINARY [control]. The control does not restart the new holder.
"""

from scene import *
from wire import shard_of

_, servers = form(3, resync_rate="1MiB")
shards = status()["shards"]["total"]
blocks = [it for it in range(131_072) if shard_of(1 << 40 | it, shards) == shard_of(1 << 40, shards)][:600]
oc("volume", "victim-cache", "db", "off", check=True)
node = Db("db")
node.fill(blocks, 1)
node.close()
old, drained = home(0)
new = 3 - drained - old

drain = spawn("drain", BIN, "drain", drained, "--wait")
need(until(lambda: len(stored(new, 1)) > 500, 40), "the copy did not begin")
flip(new, slots(new, lambda it: it.startswith(b"sTaMpEd!"))[450] + 100)
need(until(lambda: set(home(0)) == {old, new}, 40), "the shard did not move")
if sys.argv[-1] != "control":
    stop(servers[new])
    time.sleep(12)
    servers[new] = start("server", new)
need(drain.wait() == 0, last_words("drain"))
need(settle(30), health())
print(last_words("drain", 2), health(), oc("ok-to-stop", old).text, sep="\n")

stop(servers[drained])
shutil.rmtree(f"server-{drained}")
kill(servers[old])
seen = generations(blocks)
finish(seen == {1: len(blocks)}, f"after the drain and one server's death, reads give {dict(seen)}")
