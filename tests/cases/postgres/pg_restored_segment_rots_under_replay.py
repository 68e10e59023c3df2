"""A standby has restored a segment from an archive, and its replay waits. A record that it has read ahead is then spoiled in the file.
Replay goes on. The host is lost, and the instance is rebuilt as a primary, without the archive.

Must hold: it has the rows that it has shown. Usage: SCRIPT BINARY PG_PREFIX [control]. The control leaves the file alone."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
primary = Postgres("primary", settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'").start()
primary.do("create table t (n int)")
settings = f"archive_mode = off\nrestore_command = 'cp {DIR}/archive/%f %p'\nwal_retrieve_retry_interval = 100ms"
standby = copy_of(primary, "standby", 5502, settings=settings + "\nrecovery_min_apply_delay = 1h")
must("touch", "standby/standby.signal")
standby.start()
primary.do("insert into t values (1)")
primary.do("select pg_logical_emit_message(true, '', repeat('later words ', 9000))")
primary.do("insert into t values (2)")
segment = primary.do("select pg_walfile_name(pg_switch_wal())")
await_true(standby, "select count(*) = 1 from pg_stat_activity where wait_event = 'RecoveryApplyDelay'")
with open(f"standby/pg_wal/{segment}", "r+b") as file:
    if not CONTROL:
        os.pwrite(file.fileno(), b"rot", file.read().index(b"later words ") + 30000)
standby.ask("alter system set recovery_min_apply_delay = 0", "select pg_reload_conf()")
await_true(standby, "select count(*) = 2 from t")
print(log_lines(standby, "overwritten"))
lose_host(standby)
os.remove("standby/standby.signal")
rows = standby.ask("select count(*) from t") if standby.control("start") else "none"
verdict(rows == "2", f"it has {rows} of the 2 rows that it had shown")
