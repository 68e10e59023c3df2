"""Within 5 s of the link between two servers failing, writes succeed again, also if a host of database nodes lost its power a minute before.

Eight nodes run on one host, which vanishes. A ninth, with a node's own credential, goes on writing on another. Once `status` is healthy and
settled, a minute later, the link between servers 0 and 1 fails. With `control` the eight are killed first, so their connections close."""

from hosts import *
import hosts

rig = Rig(servers=3, nodes=2, hosts=True, poll="0s")
program = rig.compile(open(os.path.join(os.path.dirname(hosts.__file__), "line_node.c")).read(), "node")
rig.run("volume", "create", "db", "--size", "64MiB")
rig.run("credential", "issue", "node", "app", "--volumes", "db")


def connect(host: str, **env: str) -> subprocess.Popen:
    node = rig.spawn(host, program, stdin=subprocess.PIPE, bufsize=1, env=env)
    assert node.stdout.readline() == "ready\n"
    return node


def write(node: subprocess.Popen, block: int) -> bool:
    print("w", block, 7, file=node.stdin)
    return node.stdout.readline() == "ok\n"


def longest_wait(node: subprocess.Popen, seconds: float) -> float:
    """Writes blocks of many shards in turn, each until it succeeds."""
    end, longest, block = time.monotonic() + seconds, 0.0, 0
    while (began := time.monotonic()) < end:
        block = (block + 16) % 1024
        while not write(node, block) and time.monotonic() < end:
            pass
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.02)
    return longest


def show_status(when: str) -> None:
    status = rig.ask("status")
    print(
        f"{when}: {status['verdict']}, settled {status['settled']}, {status['database_nodes']} nodes",
        [it["code"] for it in status["warnings"]],
    )


doomed = [connect("n1") for _ in range(8)]
assert all(write(node, 2048 + 16 * stripe + k) for k, node in enumerate(doomed) for stripe in range(32))
survivor = connect("n0", ONECOPY_CREDENTIAL=rig.dir + "/credentials/node-app.pem")
if sys.argv[-1] != "control":
    sh(*rig.at("hub"), "ip", "link", "set", "stn1", "down")
for node in doomed:
    node.kill()
print(f"in the next minute the longest write took {longest_wait(survivor, 60):.1f} s")
show_status("before the cut")

rig.drop(f"ip saddr {rig.ip('s0')} ip daddr {rig.ip('s1')}", f"ip saddr {rig.ip('s1')} ip daddr {rig.ip('s0')}")
longest = longest_wait(survivor, 30)
show_status("30 s into the cut")
verdict(longest <= 5, f"the longest write waited {longest:.1f} s")
