"""After a finalize, 0.6.0's command takes no snapshot and no backup, and blames the coordinators half a minute later.

The second argument is the path of 0.6.0's binary. It must hold that its `snapshot create` works, and its export of an
attached volume. What it may no longer do, it must refuse at once, with advice to use the cluster's release.
"""

import two_sites
from two_sites import *

NEW, OLD = BIN, os.path.abspath(sys.argv[2])


def use(binary):
    two_sites.BIN = prelude.BIN = binary


def listed():
    return [(it["name"], it["state"]) for it in json.loads(site.must("snapshot", "list", "--json").stdout)]


site = Site("A", 1, servers=2, shards=16)
load(site, "db", 256, 1)
site.spawn("gateway", "nbd", "db", "--exclusive", "--socket", f"{DIR}/db.sock")
until(lambda: os.path.exists(f"{DIR}/db.sock") and site.volume("db")["attached_to"], 30) or sys.exit("set-up failed: no gateway")
use(OLD)
working = [("snapshot", "create", "db@now"), *(("volume", "export", "db", f"{DIR}/{k}.backup") for k in range(2))]
if any(exits := [site.show(*it).returncode for it in working]):
    verdict(False, f"the snapshot and the backups exit {exits}")
use(NEW)
site.must("snapshot", "create", "db@parent")
site.must("volume", "clone", "db@parent", "clone")
use(OLD)
for words in ("snapshot", "delete", "db@now", "--yes"), ("volume", "flatten", "clone"):
    began = time.monotonic()
    done = site.show(*words)
    seconds = time.monotonic() - began
    if done.returncode and ("use the release" not in done.text or seconds > 10):
        verdict(False, f"{words} fails after {seconds:.0f} s: {done.text}")
use(NEW)
print("listed:", listed())
site.must("volume", "export", "db", f"{DIR}/new.backup")
left = listed()
verdict(all(state == "ready" for _, state in left), f"after an export by this release, the list has {left}")
