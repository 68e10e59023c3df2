"""A lone node connects, and is then cut from two of three servers. The third is drained.

Must hold: the drain leaves the node a server, so that it can write."""

import tomllib

from site_ import *

NODE_GROUP = 65534
UNCUT = ("setpriv", "--regid=0", "--clear-groups")

cluster(3)
oc("volume", "create", "v", "--size", "64KiB", check=True)
settle(60) or sys.exit("set-up failed: the cluster did not settle")
leaver = json.loads(oc("where", "v", 0, "--json", check=True).stdout)["primary"]
servers = [it["address"].split(":") for it in tomllib.load(open("cluster.toml", "rb"))["server"]]
del servers[leaver]

os.setgid(NODE_GROUP)
node = Node("v", 10)
node.write(0, stamp(1)) or sys.exit("set-up failed: the first write")
time.sleep(2)
rules = "".join(f"meta skgid {NODE_GROUP} ip daddr {host} tcp dport {port} drop; " for host, port in servers)
nft(f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}")
oc("drain", leaver, check=True, via=UNCUT)
end = time.monotonic() + 30
while (is_served := node.write(0, stamp(2))) and time.monotonic() < end:
    time.sleep(0.05)
verdict(is_served, "the node wrote on" if is_served else f"a write failed: {node.error()}")
