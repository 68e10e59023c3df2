"""A server is cut off while its partner writes on. All the coordinators are put back from a backup, and the cut ends while the partner is down.

Nothing that runs knows of the later map, so it takes the shards over. With `refused` as a further argument, the partner has first refused them.

Must hold: no read gives an old block (P3)."""

from scene import *

BLOCKS = range(512)
coordinators, servers = form(2)
stop(servers[1])
GROUP = 4242  # tells its packets from the others'
servers[1] = start("server", 1, group=GROUP)
need(settle(30), "the cluster did not settle")
node = Db("db", timeout_s=30)
node.fill(BLOCKS, 1)
for k in range(3):
    copy(f"coordinator-{k}", f"backup-{k}")
sockets = subprocess.run(["ss", "-Htanp"], capture_output=True, text=True).stdout.splitlines()
ends = {line.split()[3].replace(":", " . ") for line in sockets if f"pid={servers[1].pid}," in line}
nft(f"""table ip cut {{ chain out {{ type filter hook output priority 0; meta skgid {GROUP} drop;
    ip daddr . tcp dport {{ {", ".join(ends)} }} drop; }}; }}""")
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
nft("delete table ip cut")
time.sleep(8)
seen = generations(BLOCKS[::4])
finish(not seen[1], f"{seen[1]} of 128 reads gave an old block")
