"""A node that is cut from one host, and reaches every other, connects, reads and writes within 5 s each.

`init` puts the coordinators on the servers' hosts. The link fails between the node's host and the host of the coordinator that leads,
so the node still reaches two of three coordinators and two of three servers. With `control` it is a follower's host."""

from hosts import *
import hosts

rig = Rig(servers=3, nodes=1, hosts=True, poll="0s")
program = rig.compile(open(os.path.join(os.path.dirname(hosts.__file__), "line_node.c")).read(), "node")
rig.run("volume", "create", "db", "--size", "64MiB")
leader = next(row["id"] for row in rig.ask("status")["coordinators"] if row["leader"])
host = f"s{(leader + 1) % 3 if sys.argv[-1] == 'control' else leader}"
rig.drop(f"ip saddr {rig.ip('n0')} ip daddr {rig.ip(host)}", f"ip saddr {rig.ip(host)} ip daddr {rig.ip('n0')}")

TRIES, served = 3, 0
for _ in range(TRIES):
    began = time.monotonic()
    node = rig.spawn("n0", program, stdin=subprocess.PIPE)
    greeting = node.stdout.readline().strip()
    connected = time.monotonic()
    print(f"after {connected - began:.1f} s: {greeting}")
    if greeting == "ready":
        answers = node.communicate("".join(f"w {16 * k} 7\nr {16 * k}\n" for k in range(12)))[0].split()
        served += answers == ["ok", "7"] * 12 and connected - began < 5
status = rig.ask("status")
print("status says", status["verdict"], [warning["code"] for warning in status["warnings"]])
verdict(served == TRIES, f"{served} of {TRIES} nodes were served")
