"""A standby moves to another host, and is promoted and stopped there. To make it a standby again on its first host, an administrator
runs `touch standby.signal` in the old directory, which still has that file.
Must hold: it starts as a standby. Usage: SCRIPT BINARY PG_PREFIX [control]. The control is not touched, and must start as a primary."""

from pg_replicas import *

small_cluster()
primary = Postgres("primary").start()
old = copy_of(primary, "old", 5502, "-R").start()
old.control("stop")
agent("rebuild", "old", "new")
new = Postgres("new", 5502, fresh=False).start()
new.do("select pg_promote()")
new.control("stop")
if not CONTROL:
    must("touch", "old/standby.signal")
is_standby = old.start().do("select pg_is_in_recovery()") == "t"
verdict(is_standby != CONTROL, f"it starts as a {'standby' if is_standby else 'primary'}")
