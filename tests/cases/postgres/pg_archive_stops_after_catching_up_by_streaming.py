"""A segment is due for the archive when a snapshot is taken, and is archived just after. The volume is rolled back, gets the later commits
back from a standby by streaming, and is promoted.
Must hold: the archive goes on (bug 3002), as `restore_command` brings the same bytes.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` it is promoted without streaming."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
settings = """archive_mode = on
archive_command = 'while test -f ../archive/slow; do sleep 0.1; done; test ! -f ../archive/%f && cp %p ../archive/%f'
restore_command = 'cp ../archive/%f %p'"""
oc("volume", "create", "pg", "--size", "4GiB", check=True)
pg = Postgres("pg", volume="pg", fresh=False, settings=settings).start()
standby = copy_of(pg, "standby", 5502, "-R", on_volume=False).start()

must("touch", "archive/slow")
due = pg.do("create table t as select 1 n", "select pg_walfile_name(pg_switch_wal())")
pg.do("insert into t values (2)", "checkpoint")
oc("snapshot", "create", "pg@before", check=True)
os.remove("archive/slow")
await_true(pg, f"select last_archived_wal = '{due}' from pg_stat_archiver")
pg.do("insert into t values (3)")
catch_up(standby, pg)

pg.control("stop", "-mimmediate")
shutil.rmtree("pg")
if not eventually(lambda: oc("snapshot", "rollback", "pg@before", "--yes").returncode == 0):
    sys.exit("set-up failed: no rollback")
agent("rebuild", "pg", "pg")
must("touch", "pg/standby.signal")
if not CONTROL:
    open("pg/postgresql.auto.conf", "a").write("primary_conninfo = 'port=5502'\n")
pg.start()
if not CONTROL:
    await_true(pg, "select count(*) = 3 from t")
await_true(pg, "select pg_promote()")
last = pg.do("insert into t values (4)", "select pg_walfile_name(pg_switch_wal())")
goes_on = eventually(lambda: os.path.exists(f"archive/{last}"))
verdict(goes_on, "the archive " + ("goes on" if goes_on else "stops at " + pg.do("select last_failed_wal from pg_stat_archiver")))
