"""This release's command takes no snapshot in a cluster whose coordinators are still of 0.6.0.

The second argument is the path of 0.6.0's binary. Step 1 of an upgrade installs the new command on every host, and a
command may be one release newer than its cluster. `snapshot create` and the backup of an attached volume must work.

With `control`, the coordinators have been restarted with this release.
"""

import two_sites
from two_sites import *

NEW, OLD = BIN, os.path.abspath(sys.argv[2])


def use(binary):
    two_sites.BIN = prelude.BIN = binary


use(OLD)
site = Site("A", 1, servers=2, shards=16)
load(site, "db", 256, 1)
site.spawn("gateway", "nbd", "db", "--exclusive", "--socket", f"{DIR}/db.sock")
until(lambda: os.path.exists(f"{DIR}/db.sock") and site.volume("db")["attached_to"], 30) or sys.exit("set-up failed: no gateway")
use(NEW)
for name in site.coordinators if IS_CONTROL else ():
    site.stop(name)
    site.start(name)
    site.settle()
exits = [site.show(*it).returncode for it in (("snapshot", "create", "db@now"), ("volume", "export", "db", f"{DIR}/db.backup"))]
verdict(not any(exits), f"the snapshot and the backup exit {exits}")
