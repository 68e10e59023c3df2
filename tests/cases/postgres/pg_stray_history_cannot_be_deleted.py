"""A primary has the history of a timeline that never began, as a promotion leaves it that is cut short. As on files, it cannot become a
standby with that. So the administrator deletes the file.
Must hold: it then starts, also when rebuilt, and a history that it needs still comes back. Usage: SCRIPT BINARY PG_PREFIX."""

from pg_replicas import *

small_cluster()
pg = Postgres("data", volume=new_volume("pg")).start()
must("tee", stray := "data/pg_wal/00000002.history", data="1\t0/1000000\tno recovery target specified\n")
pg.do("create table t as select 1")
pg.control("stop")
must("touch", "data/standby.signal")
assert not pg.control("start") and log_lines(pg, "is not a child"), "set-up failed: the history does no harm"
os.remove(stray)
if not pg.control("start"):
    verdict(False, log_lines(pg, "FATAL")[-1])
lose_host(pg, "pg")
pg.start().do("select pg_promote()", "insert into t values (2)")
crash(pg)
os.remove(stray)
rows, is_back = pg.start().ask("select count(*) from t"), os.path.exists(stray)
verdict(rows == "2" and is_back, f"it has {rows} of 2 rows, and its own history is {'back' if is_back else 'gone'}")
