"""The archive's command is the example of PostgreSQL's manual. The host dies while it copies a segment, so the archive has half of it.
The volume is rolled back to a snapshot at which that segment was due, and the instance runs on.
Must hold: the archive gets the whole segment, or the instance keeps it, as it does after a plain crash (PG7).
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` it is rebuilt with no rollback."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
oc("volume", "create", "pg", "--size", "4GiB", check=True)
# While the file `slow` exists, the copy stalls halfway.
copy = "(head -c 524288; while test -f ../slow; do sleep 0.1; done; test -f PG_VERSION && cat) < %p > ../archive/%f"
settings = f"archive_mode = on\narchive_command = 'test ! -f ../archive/%f && {copy}'"
pg = Postgres("pg", volume="pg", fresh=False, settings=settings).start()
pg.do("create table t (n int)")
must("touch", "slow")
due = pg.do("insert into t select generate_series(1, 100)", "select pg_walfile_name(pg_switch_wal())")
eventually(lambda: os.path.exists(f"archive/{due}"))
oc("snapshot", "create", "pg@before", check=True)
crash(pg)
shutil.rmtree("pg")
os.remove("slow")
if not CONTROL and not eventually(lambda: oc("snapshot", "rollback", "pg@before", "--yes").returncode == 0):
    sys.exit("set-up failed: no rollback")
agent("rebuild", "pg", "pg")
pg.start()
for _ in range(10):
    last = pg.do("insert into t values (0)", "select pg_walfile_name(pg_switch_wal())")
    within(1.5, lambda: os.path.exists(f"pg/pg_wal/archive_status/{last}.done"))
pg.do("checkpoint", "checkpoint")
size, is_kept = os.path.getsize(f"archive/{due}"), os.path.exists(f"pg/pg_wal/archive_status/{due}.ready")
failures = pg.do("select failed_count from pg_stat_archiver")
verdict(
    size == 1 << 20 or is_kept,
    f"the archive has {size} of {1 << 20} bytes of {due}, the instance {'keeps' if is_kept else 'has given up'} its copy "
    f"(file there: {os.path.exists(f'pg/pg_wal/{due}')}), and pg_stat_archiver counts {failures} failures",
)
