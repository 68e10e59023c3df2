"""Must hold (P6): a server that dies during a routine change of the coordinators is failed over, with no operator.

A coordinator is replaced as docs/coordinators.md says. Server 2 dies a moment after the newcomer starts; each try takes another moment.
Its mirrors are in sync, and a majority of each set is up throughout. `control` kills it once the change has ended.
"""

from ops import *

cluster = cluster_on_hosts(servers=3)
oc("volume", "import", "db", "-", data=image(64, 1), check=True)
stuck, leaving = [], 2
for new, delay in enumerate((0, 0.02, 0.05), start=3):
    change = spawn("change", BIN, "add-coordinator", f"127.0.0.{new + 1}:{7300 + new}", "--replaces", leaving)
    until(lambda: os.path.exists("cluster.toml.next"), 10)
    shutil.copy("cluster.toml.next", f"with-{new}.toml")
    cluster.start(f"coordinator-{new}", env=os.environ | {"ONECOPY_CLUSTER": f"with-{new}.toml"})
    if "control" in sys.argv:
        change.wait(), time.sleep(3)
    time.sleep(delay)
    cluster.processes["server-2"].send_signal(signal.SIGSTOP)  # as a host that loses power, it resets no connection
    if change.wait():
        sys.exit("set-up failed: " + last_words("change"))
    cluster.stop(f"coordinator-{leaving}", how=signal.SIGTERM)
    leaving = new
    time.sleep(2)
    if not until(all_serve, 20):
        stuck.append(len(status()["shards"]["not_serving"]))
        print(f"after {delay} s: {health()}")
    cluster.stop("server-2")
    cluster.start("server-2")
    wait_settled()
verdict(not stuck, f"{len(stuck)} of 3 deaths were not failed over in 20 s; shards that serve nobody: {stuck}")
