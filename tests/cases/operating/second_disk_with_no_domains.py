"""`add-server HOST --disks 2` must not make a host's servers mirror each other, also if the cluster file names no domains (SP3; bug 810).

Steps: three hosts with one server each run from a cluster file without `domain` lines, which docs/cluster-file.md allows. The first gets a second disk.
Must hold: the command is refused, or no shard has both copies on one host. With `control` the file keeps the domains that `init` wrote.
"""

from loaded import *

HOSTS = ["10.99.0.1", "10.99.0.2", "10.99.0.3"]
for host in HOSTS:
    subprocess.run(["ip", "addr", "add", host + "/32", "dev", "lo"], check=True)
typed = [f"{host}:{7400 + 10 * k}" for k, host in enumerate(HOSTS)]
oc("init", *typed, "--ram", "16MiB", "--coordinators", "127.0.0.1:7300,127.0.0.1:7301,127.0.0.1:7302", check=True)
configure(threads=1, poll="0s")
if sys.argv[-1] != "control":
    text = open("cluster.toml").read()
    open("cluster.toml", "w").write(re.sub(r"(?m)^domain = .*\n", "", text))
for k in range(3):
    coordinator(k), server(k)
oc("status", "--wait", "60s", check=True)
added = oc("add-server", typed[0], "--disks", 2, "--json")
if added.returncode:
    verdict(True, "refused: " + added.text)
for k in json.loads(added.stdout)["ids"]:
    server(k)
if settle(60) is None:
    sys.exit("set-up failed: " + health())
shared = status()["placement"]["same_domain"]
verdict(not shared, f"{len(shared)} shards have both copies on one host; status says {health()}")
