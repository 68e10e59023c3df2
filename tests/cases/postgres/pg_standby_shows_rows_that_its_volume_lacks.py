"""A standby replays commits from an archive. Just as a query shows them, its host is lost. It is rebuilt, and started as a primary.
On files it would have flushed the segment before it replayed any.
Must hold: it has the rows that it has shown. Usage: SCRIPT BINARY PG_PREFIX [control]. The control waits a second before the loss."""

from pg_replicas import *
from pg_sessions import Session

small_cluster()
must("mkdir", "first")
primary = Postgres("primary", 5501, settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/first/%f'").start()
primary.do("create table t (n int)")
settings = f"archive_mode = off\nrestore_command = 'cp {DIR}/second/%f %p'\nwal_retrieve_retry_interval = 100ms"
# Replay pauses there, so the end of the segment does not hurry the commit along.
settings += "\nrecovery_target_name = pause"
standby = copy_of(primary, "standby", 5502, settings=settings)
must("touch", "standby/standby.signal")
(holder,), session = standby.start().child("onecopy-postgres-agent"), Session(5502)
primary.do("insert into t select generate_series(1, 100)", "select pg_create_restore_point('pause')")
segment = primary.do("select pg_walfile_name(pg_switch_wal())")
await_true(primary, f"select last_archived_wal >= '{segment}' from pg_stat_archiver")
session("select count(*) from t")
os.rename("first", "second")
while session("select count(*) from t") != "100":
    pass
time.sleep(CONTROL)
os.kill(holder, signal.SIGSTOP)
lose_host(standby)
os.remove("standby/standby.signal")
rows = standby.start().ask("select count(*) from t")
verdict(rows == "100", f"it has {rows} of the 100 rows that it had shown")
