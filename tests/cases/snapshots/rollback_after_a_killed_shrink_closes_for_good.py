"""A shrink is interrupted, and the rollback that should undo it closes the volume for good.

The volume fills over half of the disks, so they cannot hold it beside its snapshot's copies. After a whole shrink the
rollback is refused, and the volume stays open. After an interrupted one the estimate sees no changed block. The
rollback then finishes the shrink itself, and so makes the work that it has no room for.

It must hold that the rollback finishes, or leaves the volume open. With `control`, the shrink is not interrupted.
"""

import atexit

from two_sites import *

BLOCKS, SMALL = 8192, 128
site = Site("A", 1, servers=2, boot=False, shards=16)
for name in site.servers:
    os.mkdir(f"{site.dir}/{name}", 0o700)
    sh("mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "tmpfs", f"{site.dir}/{name}")
    atexit.register(sh, "umount", "--lazy", f"{site.dir}/{name}")
site.boot()
load(site, "db", BLOCKS, 1)
site.must("snapshot", "create", "db@before")

shrink = site.spawn("shrink", "volume", "resize", "db", "--size", f"{SMALL * BLOCK}B", "--yes")
if IS_CONTROL:
    shrink.wait()
else:
    # The command runs in short steps, so that it is met at its work on any machine.
    while shrink.poll() is None:
        shrink.send_signal(signal.SIGSTOP)
        if site.volume("db")["blocks"] == SMALL:
            break
        shrink.send_signal(signal.SIGCONT)
        time.sleep(0.01)
    else:
        sys.exit("set-up failed: the shrink ended unseen: " + site.log("shrink"))
    prelude.stop(shrink, how=signal.SIGKILL)

for _ in range(2):
    site.show("snapshot", "rollback", "db@before", "--yes")
    if not site.volume("db")["closed"]:
        found = contents(site, "db")
        verdict(found in ([1] * BLOCKS, [1] * SMALL), f"the volume is open, with {len(found)} blocks")
site.show("volume", "detach", "db", "--take-over")
site.show("snapshot", "delete", "db@before", "--yes")
verdict(not site.volume("db")["closed"], f"the volume is now: {site.volume('db')['closed'] or 'open'}")
