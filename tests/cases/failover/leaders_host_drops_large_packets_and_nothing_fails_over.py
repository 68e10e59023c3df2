"""Within 5 s of one host's link beginning to drop large packets, writes succeed again, also if that host's coordinator leads.

`init` puts the coordinators on the servers' hosts. Large packets no longer pass between the leader's host and the other storage hosts,
as when only those use jumbo frames and one switch port loses them. The node reaches every host. With `control` it is a follower's host."""

from hosts import *
import hosts

rig = Rig(servers=3, nodes=1, hosts=True, poll="0s")
program = rig.compile(open(os.path.join(os.path.dirname(hosts.__file__), "line_node.c")).read(), "node")
rig.run("volume", "create", "db", "--size", "64MiB")
node = rig.spawn("n0", program, stdin=subprocess.PIPE, bufsize=1)
assert node.stdout.readline() == "ready\n"


def write(block: int) -> bool:
    print("w", block, 7, file=node.stdin)
    return node.stdout.readline() == "ok\n"


def longest_wait(seconds: float) -> float:
    """Writes blocks of many shards in turn, each until it succeeds."""
    end, longest, block = time.monotonic() + seconds, 0.0, 0
    while (began := time.monotonic()) < end:
        block = (block + 16) % 1024
        while not write(block) and time.monotonic() < end:
            pass
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.02)
    return longest


longest_wait(3)
leader = next(row["id"] for row in rig.ask("status")["coordinators"] if row["leader"])
sick = (leader + 1) % 3 if sys.argv[-1] == "control" else leader
storage, host = "{" + ", ".join(rig.ip(f"s{k}") for k in range(3)) + "}", rig.ip(f"s{sick}")
rig.drop(f"ip saddr {storage} ip daddr {host} ip length > 1400", f"ip saddr {host} ip daddr {storage} ip length > 1400")
longest = longest_wait(30)
status = rig.ask("status", "--all")
print(f"server {sick} is the sick one. The servers lead {[row['leads'] for row in status['servers']]} shards.")
print("\n".join(warning["cause"] for warning in status["warnings"]))
verdict(longest <= 5, f"the longest write waited {longest:.1f} s")
