"""An instance crashes while it moves a database to another tablespace, or with COMMAND=create, while it makes one there.
On files an administrator deletes what is left. Must hold: that or onecopy_drop_orphans() frees it, so the tablespace can be used and dropped.
Usage: SCRIPT BINARY PG_PREFIX [deleted|control]. With `deleted` the function is not called. With `control` there is no volume."""

from pg_replicas import *

import glob

IS_MOVE = os.environ.get("COMMAND") != "create"
BY_HAND = CONTROL or sys.argv[-1] == "deleted"
small_cluster()
pg = Postgres("data", volume=None if CONTROL else new_volume("pg"), settings="allow_in_place_tablespaces = on").start()
pg.do("create database app", "create tablespace fast location ''")
pg.do("create table t as select generate_series(1, 1000000) n", "checkpoint", db="app")
if IS_MOVE:
    # This holds the command between its copy and its commit.
    holder = "begin; update pg_database set datconnlimit = 9 where datname = 'app'; select pg_sleep(100)"
    spawn("holder", "psql", "-p", 5501, "-c", holder, **nobody())
    await_true(pg, "select count(*) = 1 from pg_stat_activity where wait_event = 'PgSleep'")
    spawn("command", "psql", "-p", 5501, "-c", "alter database app set tablespace fast", **nobody())
    await_true(pg, "select count(*) = 1 from pg_stat_activity where wait_event = 'transactionid'")
    pg.do("create table later ()")
    crash(pg)
    pg.start()
# Nothing holds that command, so it may commit before the crash.
while not IS_MOVE and not glob.glob("data/pg_tblspc/*/*/*/[0-9]*"):
    spawn("command", "psql", "-p", 5501, "-c", "create database copy template app tablespace fast", **nobody())
    while sum(map(os.path.getsize, glob.glob("data/pg_tblspc/*/*/*/[0-9]*"))) < 30 << 20:
        time.sleep(0.001)
    time.sleep(0.02)
    crash(pg)
    pg.start().do("drop database if exists copy")


def left():
    return sum(map(os.path.getsize, glob.glob("data/pg_tblspc/*/*/*/*"))) >> 10


assert left() and pg.do("select count(*) from pg_database where dattablespace <> 1663") == "0", "set-up failed"
print("the crash has left", left(), "KiB")
for db in [] if BY_HAND else ["postgres", "app"]:
    print(f"orphans in {db}:", pg.do("create extension onecopy", "select count(*) from onecopy_drop_orphans()", db=db))
if BY_HAND:
    pg.control("stop")
    must("sh", "-c", "rm -rf data/pg_tblspc/*/*/*")
    pg.start()
    within(30, lambda: not glob.glob("data/pg_tblspc/*/*/*/*") or pg.do("checkpoint"))
else:
    lose_host(pg, "pg")
    pg.start()
moves = pg.ask("alter database app set tablespace fast", "alter database app set tablespace pg_default")
drop = pg.ask("drop tablespace fast")
verdict(not moves and not drop, f"{left()} KiB stay. A move: {moves or 'done'}. DROP TABLESPACE: {drop or 'done'}")
