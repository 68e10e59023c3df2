"""`add-coordinator --replaces` while one link between two coordinators of the next set is cut.

Steps: under load, a follower is replaced. A firewall drops all packets between the newcomer and the other follower (`link`, the default),
or only the connections that the newcomer opens (`outbound`). With `drain`, five become three while two followers that stay are cut apart.
Must hold (M6, M9): the command is refused, or holds calls for 2 s at most. With `control` nothing is cut.
"""

from ops import *
import threading

IS_CONTROL, FORM = sys.argv[-1] == "control", next((it for it in sys.argv[2:] if it != "control"), "link")
cluster = cluster_on_hosts(3)
cluster.stop(*cluster.coordinators, how=signal.SIGTERM)
cluster.stop(*cluster.servers, how=signal.SIGTERM)
for k, name in enumerate(cluster.coordinators):
    cluster.start(name, group=1000 + k)
cluster.start(*cluster.servers)
wait_settled()
oc("volume", "create", "v", "--size", "32MiB", check=True)
node, last, longest = Node("v", 60), time.monotonic(), 0


def write_on():
    global last, longest
    while node.write(1, stamp(1)):
        longest, last = max(longest, time.monotonic() - last), time.monotonic()
        time.sleep(0.02)


def cut(*pairs):
    rules = "".join(f"meta skgid {1000 + a} tcp dport {7300 + b} drop;" for a, b in pairs if not IS_CONTROL)
    nft("table ip cut { chain out { type filter hook output priority 0; %s }; }" % rules)


def followers():
    return [it["id"] for it in status()["coordinators"] if it["state"] == "follower"]


def add(ids, *flags):
    command = spawn("command", BIN, "add-coordinator", *[f"127.0.0.{k + 1}:{7300 + k}" for k in ids], *flags)
    until(lambda: os.path.exists("cluster.toml.next"), 10)
    for k in ids:
        start("coordinator", k, group=1000 + k, env=os.environ | {"ONECOPY_CLUSTER": DIR + "/cluster.toml.next"})
    return command


threading.Thread(target=write_on, daemon=True).start()
until(lambda: len(followers()) == 2, 10)
if FORM == "drain":
    if add([3, 4]).wait() or not until(lambda: len(followers()) == 4, 10):
        sys.exit("set-up failed: " + last_words("command"))
    a, b, *leaving = followers()
    cut((a, b), (b, a))
    time.sleep(5)
    print("with the cut:", health(), f"longest write {longest:.1f} s")
    command = spawn("command", BIN, "drain-coordinator", *leaving)
else:
    staying, leaving = followers()
    cut(*[(3, staying), (staying, 3)] if FORM == "link" else [(3, k) for k in range(3)])
    command = add([3], "--replaces", leaving)
print(f"the command exits {command.wait(40)}: {last_words('command')}")
time.sleep(3)
print(health(), {it["id"]: it["state"] for it in status()["coordinators"]})
wait = max(longest, time.monotonic() - last)
nft("flush ruleset")
print("once the link is mended, writes", "go on" if until(lambda: time.monotonic() - last < 0.2, 15) else "still wait")
verdict(wait < 2.5, f"a write waited {wait:.1f} s, with every process running")
