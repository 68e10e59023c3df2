"""`declare-lost --accept-data-loss` must not give up a server that wakes after the command's check, and acknowledges writes.

Steps: server 1 fails, and server 0 acknowledges writes alone, and freezes. Server 1 returns. While the command checks that nobody
hears server 0, it is cut from the leading coordinator, and so are the followers' tunnels, which would carry its order there.
Server 0 wakes in that time, and acknowledges new writes. Server 1 is paused meanwhile, so it gets none of them and no shard changes.
Must hold: the command is refused, and no write is lost, from before the freeze or after it.
With `control` there is no cut, and server 0 wakes during the check.
"""

from storerig import *

BLOCKS, LATER, OPERATOR, COORDINATORS, IS_CONTROL = 8192, 512, 4242, 4243, sys.argv[-1] == "control"


def in_group(gid):
    return ["setpriv", "--regid", str(gid), "--clear-groups"]


cluster = Cluster(2, threads=1, shards=16, resync_rate="2MiB")
cluster.boot()
cluster.load("write", 0, BLOCKS + LATER)
for name in cluster.coordinators:
    cluster.stop(name, how=signal.SIGTERM)
    cluster.start(name, via=in_group(COORDINATORS))
    if not wait_for(lambda: all(it["state"] in ("leader", "follower") for it in cluster.status()["coordinators"]), 30):
        sys.exit("set-up failed: a coordinator did not return")
cluster.stop("server-1", how=signal.SIGTERM)
if cluster.load("write", 0, BLOCKS)["done"] != BLOCKS:
    sys.exit("set-up failed: a write was refused")
time.sleep(3)
port = 7300 + int(cluster.leader()[-1])
cluster.processes["server-0"].send_signal(signal.SIGSTOP)
cluster.start("server-1")
time.sleep(5)

words = [*in_group(OPERATOR), BINARY, "declare-lost", "0", "--accept-data-loss", "--yes"]
CHILDREN.append(command := subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
print(command.stdout.readline(), end="")


def is_awake():
    return "nanosleep" not in Path(f"/proc/{command.pid}/wchan").read_text()


if not wait_for(lambda: not wait_for(is_awake, 0.3, gap=0.01), 20, gap=0.01):
    sys.exit("set-up failed: the command never paused between two rounds of questions")
if not IS_CONTROL:
    direct = f"meta skgid {OPERATOR} tcp dport {port} drop"
    # A leader that nobody can dial hands over, unless it can dial nobody either.
    tunnels = f"meta skgid {COORDINATORS} tcp dport 7300-7302 tcp flags syn counter drop"
    sh("nft", f"table ip cut {{ chain output {{ type filter hook output priority 0; {direct}; {tunnels}; }}; }}")
    time.sleep(3)
cluster.processes["server-1"].send_signal(signal.SIGSTOP)
cluster.processes["server-0"].send_signal(signal.SIGCONT)
woken = time.monotonic()
written = cluster.load("write", BLOCKS, BLOCKS + LATER)["done"]
print(f"{time.monotonic() - woken:.1f} s after it woke, server 0 has acknowledged {written} writes:", cluster.health())
time.sleep(max(0, woken + 3 - time.monotonic()))
if not IS_CONTROL and (command.poll() is not None or written != LATER):
    sys.exit("set-up failed: the order was not held back until the writes were acknowledged")
print(sh("nft", "list ruleset").stdout)
sh("nft", "flush ruleset")
print(command.stdout.read().strip())
print(f"declare-lost exits {command.wait()}, {time.monotonic() - woken:.1f} s after server 0 woke")
cluster.processes["server-1"].send_signal(signal.SIGCONT)

earlier, later = cluster.load("read", 0, BLOCKS), cluster.load("read", BLOCKS, BLOCKS + LATER)
lost = LATER - later["done"] + later["wrong"]
lost_earlier = BLOCKS - earlier["done"] + earlier["wrong"]
figure = f"lost: {lost_earlier} of {BLOCKS} writes from before the freeze, and {lost} of {written} from after it"
verdict(command.returncode and not lost + lost_earlier, figure)
