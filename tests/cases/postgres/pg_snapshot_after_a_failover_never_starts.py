"""A standby with PostgreSQL's default settings is promoted. While the checkpoint that follows is still being spread, a table is
vacuumed and dropped, and a snapshot is taken. The volume is rolled back to that, and rebuilt.
Must hold: it starts, with the snapshot's rows (PG4).
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` it crashes at that moment instead, and is rebuilt with no rollback."""

from pg_replicas import *

small_cluster()
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "first")
first = Postgres("first", 5502, fresh=False, settings="autovacuum = off\nshared_buffers = 64MB").start()
first.do("create table kept as select generate_series(1, 100000) n", "create table old as select generate_series(1, 1000) n")
pg = copy_of(first, "pg", 5501, "-R", settings="shared_buffers = 64MB", on_volume=False)
oc("volume", "create", "pg", "--size", "4GiB", check=True)
agent("move", "pg", "pg")
pg.start()
first.do("update kept set n = -n")  # the checkpoint has these pages to write
catch_up(pg, first)
first.control("stop", "-mimmediate")
pg.do("select pg_promote()", "vacuum old", "truncate old", "drop table old")
oc("snapshot", "create", "pg@before", check=True)
crash(pg)
shutil.rmtree("pg")
if not CONTROL and not eventually(lambda: oc("snapshot", "rollback", "pg@before", "--yes").returncode == 0):
    sys.exit("set-up failed: no rollback")
agent("rebuild", "pg", "pg")
if not (pg.control("start") or pg.control("start")):
    verdict(False, "it does not start: " + "\n".join(log_lines(pg, "FATAL", "PANIC", "WARNING")[-2:]))
found = pg.ask("select count(*) from kept where n < 0")
verdict(found == "100000", f"it has {found} of 100000 rows")
