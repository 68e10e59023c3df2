"""A standby on a volume is promoted while its archive is away. It crashes before its first checkpoint has ended, and once more
soon after. Then the archive is back. Must hold: a base backup and the archive give every commit.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` it crashes only once. FILES=1 uses no volume."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
archiving = f"archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'"
primary = Postgres("primary", 5501, settings=archiving).start()
primary.do("create table t (n int)")
restoring = f"archive_mode = off\nrestore_command = 'cp {DIR}/archive/%f %p'"
restored = copy_of(primary, "restored", 5503, on_volume=False, settings=restoring)
standby = copy_of(primary, "standby", 5502, "-R", on_volume=not os.environ.get("FILES")).start()
# With dirty pages, the checkpoint that follows a promotion takes its time.
primary.do("insert into t select generate_series(1, 100)", "create table pad as select generate_series(1, 50000)")
catch_up(standby, primary)
crash(primary)

os.rename("archive", "away")
standby.control("promote")
for _ in range(1 if CONTROL else 2):
    time.sleep(1)
    crash(standby)
    standby.start()
os.rename("away", "archive")

standby.do("insert into t select generate_series(101, 200)", "checkpoint")
last = standby.do("select pg_walfile_name(pg_switch_wal() - 1)")
await_true(standby, f"select last_archived_wal >= '{last}' from pg_stat_archiver")
print("the archive has", *sorted(os.listdir("archive")))
must("touch", "restored/recovery.signal")
await_true(restored.start(), "select not pg_is_in_recovery()")
rows = restored.do("select count(*) from t")
verdict(rows == "200", f"a recovery from the archive ends well, with {rows} of 200 rows")
