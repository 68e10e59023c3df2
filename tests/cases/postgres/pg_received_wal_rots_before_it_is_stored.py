"""A standby receives WAL while its agent is frozen. A record is spoiled in the file before the agent reads it.
Once the standby has reported all of it as flushed, its host is lost, and it is rebuilt as a primary.

Must hold: it has every row. Usage: SCRIPT BINARY PG_PREFIX [control]. The control leaves the file alone."""

from pg_replicas import *

small_cluster()
primary = Postgres("primary").start()
primary.do("create table t (n int)")
standby = copy_of(primary, "standby", 5502, "-R", settings="wal_retrieve_retry_interval = 100ms")
standby.start()
primary.do("insert into t values (1)")
catch_up(standby, primary)
[shipper] = standby.child("agent")
os.kill(shipper, signal.SIGSTOP)
primary.do("insert into t values (2); select pg_logical_emit_message(true, '', 'later words')")
path = "standby/pg_wal/" + primary.do("select pg_walfile_name(pg_current_wal_lsn())")
with open(path, "r+b", buffering=0) as file:
    if not eventually(lambda: b"later words" in os.pread(file.fileno(), 16 << 20, 0)):
        sys.exit("set-up failed: the record did not arrive")
    if not CONTROL:
        os.pwrite(file.fileno(), b"rot", file.read().index(b"later words"))
os.kill(shipper, signal.SIGCONT)
primary.do("insert into t values (3)")
end = primary.do("select pg_current_wal_flush_lsn()")
await_true(primary, f"select bool_or(flush_lsn >= '{end}') from pg_stat_replication")
print(log_lines(standby, "overwritten", "checksum"))
primary.control("stop")
lose_host(standby)
os.remove("standby/standby.signal")
rows = standby.ask("select count(*) from t") if standby.control("start") else "none"
verdict(rows == "3", f"it has {rows} of the 3 rows that it had reported as flushed")
