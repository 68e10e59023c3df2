"""A host that ran a library of 0.6.0 has lost its power. Every rollback in the cluster is then refused for minutes.

The refusal says to stop that library, which has been done, so the operator vouches for that.
Must hold: a rollback of a volume that it never had open succeeds within 60 s.
The second argument is 0.6.0's binary. In the control only the process dies, so its links are closed.
"""

from two_sites import *

far = FarHost(0)
site = Site("A", 1, routed=True, shards=16)
for volume in "db", "other":
    load(site, volume, 16, 1)
site.must("snapshot", "create", "db@base")
command = [sys.argv[2], "--cluster", site.file, "nbd", "other", "--socket", "other.sock"]
old = prelude.spawn("old", *far.via, *command, stdout=subprocess.PIPE)
assert old.stdout.readline().startswith(b"ready"), "set-up failed"
time.sleep(1)
if not IS_CONTROL:
    far.cut(site)
prelude.stop(old, how=signal.SIGKILL)
rollback = ["snapshot", "rollback", "db@base", "--yes"]
if b"--older-libraries-stopped" in site.show(*rollback).stderr:
    rollback.append("--older-libraries-stopped")
until(lambda: not site.run(*rollback).returncode, 60, 2)
verdict(not site.show(*rollback).returncode, "that is the last try")
