"""A host has two disks. The first is bad: it is drained, stopped and erased, and its credential is revoked.
Then the host gets a third disk, and `add-server HOST --disks 3` is run. With `early`, that comes while the drain still runs.

Must hold: only the port with no server gets one. The drained server stays drained. The control names the new port instead.
"""

from loaded import *

IS_EARLY = "early" in sys.argv

boot(3, threads=1, resync_rate="1MiB" if IS_EARLY else None)
oc("add-server", "127.0.0.1:7410=d3", "--disks", 2, check=True)
server(3), server(4), settle(60)
fill(8000)
oc("drain", 3, *(() if IS_EARLY else ("--wait",)), check=True)
if not IS_EARLY:
    stop(servers.pop(3), how=signal.SIGTERM), shutil.rmtree("server-3")
    serial = next(
        it["serial"] for it in json.loads(oc("credential", "list", "--json").stdout) if it["holder"] == "server 3"
    )
    oc("credential", "revoke", serial, check=True)
print(
    oc(
        "add-server", *(("127.0.0.1:7412=d3",) if sys.argv[-1] == "control" else ("127.0.0.1:7410=d3", "--disks", 3))
    ).text
)
seen = status()
is_back = 3 in [it["id"] for it in seen["servers"]] and 3 not in seen["draining"]
verdict(not is_back, f"the drain of server 3 was {'called off' if is_back else 'left alone'}")
