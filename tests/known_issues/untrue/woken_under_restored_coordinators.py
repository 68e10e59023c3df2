"""A server is frozen while its partner writes on. All the coordinators are put back from a backup, and it wakes while the partner is down.

Nothing that runs knows of the later map, so it takes the shards over. With `refused` as a further argument, the partner has first refused them.

Must hold: no read gives an old block (P3)."""

from scene import *

BLOCKS = range(512)
coordinators, servers = form(2)
node = Db("db", timeout_s=30)
node.fill(BLOCKS, 1)
for k in range(3):
    copy(f"coordinator-{k}", f"backup-{k}")
servers[1].send_signal(signal.SIGSTOP)
node.fill(BLOCKS, 2)
node.close()
kill(*coordinators, servers[0])
shutil.rmtree("credentials/state")
for k in range(3):
    put_back(f"backup-{k}", f"coordinator-{k}")
    start("coordinator", k)
if "refused" in sys.argv:
    start("server", 0)
time.sleep(5)
servers[1].send_signal(signal.SIGCONT)
time.sleep(2)
seen = generations(BLOCKS[::4])
finish(not seen[1], f"{seen[1]} of 128 reads gave an old block")
