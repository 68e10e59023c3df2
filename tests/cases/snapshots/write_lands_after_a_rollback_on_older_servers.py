"""A cluster of 0.6.0's servers is rolled back under a frozen node of this release, which has a write under way.

upgrades.md lets a database be one release newer than its cluster. Must hold (library.md): the write "never lands afterwards".
The second argument is 0.6.0's binary. In the control, the servers are this release's too.
"""

import threading

import two_sites
from two_sites import *

NEW = BIN
if not IS_CONTROL:
    two_sites.BIN = prelude.BIN = sys.argv[2]
site = Site("A", 1, shards=16)
two_sites.BIN = NEW
BLOCKS, landed = 16, []
load(site, "db", BLOCKS, 1)
site.must("snapshot", "create", "db@base")
for _ in range(3):
    ready, told = os.pipe()
    if (pid := os.fork()) == 0:
        node = Node(site, "db", timeout_s=60)
        node.write(0, 2), os.write(told, b".")

        def write(block):
            while node.write(block, 2):
                pass

        threads = [threading.Thread(target=write, args=[block]) for block in range(BLOCKS)]
        [it.start() for it in threads], [it.join() for it in threads]
        os._exit(0)
    os.read(ready, 1), time.sleep(0.5)
    os.kill(pid, signal.SIGSTOP)
    site.must("snapshot", "rollback", "db@base", "--yes")
    assert set(contents(site, "db")) == {1}, "set-up failed"
    os.kill(pid, signal.SIGCONT)
    until(lambda: os.waitpid(pid, os.WNOHANG)[0], 10) or os.kill(pid, signal.SIGKILL)
    landed.append(contents(site, "db").count(2))
verdict(not any(landed), f"blocks written through the old handle after each rollback: {landed}")
