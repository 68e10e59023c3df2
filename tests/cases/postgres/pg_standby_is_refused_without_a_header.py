"""A standby's host is lost, and so are both copies of the block with the header of its restartpoint's segment. Its archive has that segment.
Must hold: the rebuilt standby starts, as restore_command gives it the segment. Usage: SCRIPT BINARY PG_PREFIX [control]. The control spoils one copy."""

from pg_rotting import *

small_cluster()
must("mkdir", "archive")
primary = Postgres("primary", settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'").start()
standby = copy_of(
    primary, "standby", 5502, "-R", settings=f"archive_mode = off\nrestore_command = 'cp {DIR}/archive/%f %p'"
).start()
primary.do(
    "select pg_logical_emit_message(true, '', repeat('long past ', 3000))", "create table t (n int)", "checkpoint"
)
catch_up(standby, primary)
standby.do("checkpoint")
primary.do("insert into t values (1)", "select pg_switch_wal()", "insert into t values (2)")
catch_up(standby, primary)
lose_host(standby)
rot(lambda block: block.count(b"long past ") > 700)
standby.control("start", "-t20")
primary.do("insert into t values (3)")
follows = eventually(lambda: standby.ask("select count(*) from t") == "3")
verdict(follows, f"it follows: {follows} {log_lines(standby, 'FATAL', 'PANIC', 'lost')[:2]}")
