"""An instance archives with a command that replaces files, and has no `restore_command`. It is rolled back to an early snapshot, runs,
and is then rolled forward to a later one. A base backup is recovered along the timeline in between, to get its commits back.
Must hold: the archive "keeps the abandoned timeline too".
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the instance has a `restore_command`."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
restoring = "restore_command = 'cp ../archive/%f %p'\n"
settings = "archive_mode = on\narchive_command = 'cp %p ../archive/%f'\n" + (restoring if CONTROL else "")
pg = Postgres("pg", volume=new_volume("pg"), fresh=False, settings=settings).start()
pg.do("create table t (site text)")
backup = copy_of(pg, "backup", 5502, settings=restoring + "archive_mode = off\nrecovery_target_timeline = 2", on_volume=False)


def write(site, segments):
    for _ in range(segments):
        last = pg.do(f"insert into t values ('{site}')", "select pg_walfile_name(pg_switch_wal())")
    within(30, lambda: os.path.exists(f"pg/pg_wal/archive_status/{last}.done")) or sys.exit("set-up failed: not archived")


def roll_back(snapshot):
    pg.control("stop", "-mimmediate")
    shutil.rmtree("pg")
    if not eventually(lambda: oc("snapshot", "rollback", snapshot, "--yes").returncode == 0):
        sys.exit("set-up failed: no rollback")
    agent("rebuild", "pg", "pg")
    pg.start()


oc("snapshot", "create", "pg@early", check=True)
write("first", 6)
oc("snapshot", "create", "pg@late", check=True)
roll_back("pg@early")
write("second", 3)
roll_back("pg@late")
write("third", 1)

must("touch", "backup/recovery.signal")
backup.start()
await_true(backup, "select not pg_is_in_recovery()")
found = backup.do("select string_agg(site, ' ') from t")
verdict(found == "second second second", f"the recovery along timeline 2 ended with the rows: {found}")
