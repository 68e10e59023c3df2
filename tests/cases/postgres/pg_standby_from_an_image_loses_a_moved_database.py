"""A standby is made from a primary's crash image, with the later WAL copied into pg_wal. That WAL moves a database to another
tablespace. The standby catches up, and crashes before its first restartpoint. Must hold: it has the database's rows.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` no WAL is copied, so it is streamed."""

from pg_replicas import *

small_cluster()
primary = Postgres("primary", 5501, new_volume("primary"), "wal_keep_size = 1GB").start()
primary.do("create database app", "set allow_in_place_tablespaces = on", "create tablespace fast location ''")
primary.do("create table t as select generate_series(1, 1000) n", "checkpoint", db="app")
crash(primary)
assert eventually(lambda: oc("volume", "detach", "primary").returncode == 0), "set-up failed: it stays attached"
oc("volume", "export", "primary", "image", check=True)
oc("volume", "import", "standby", "image", check=True)
primary.start().do("alter database app set tablespace fast", "create table later ()")

agent("rebuild", "standby", "standby")
must("touch", "standby/standby.signal")
if not CONTROL:
    must("sh", "-c", "cp primary/pg_wal/0* standby/pg_wal")
standby = Postgres("standby", 5502, fresh=False, settings=f"primary_conninfo = 'host={DIR} port=5501'").start()
primary.do("create table streamed ()")
catch_up(standby, primary)
print("before the crash:", standby.ask("select count(*) from t", db="app"))
crash(standby)
catch_up(standby.start(), primary)
rows = standby.ask("select count(*) from t", db="app")
verdict(rows == "1000", f"rows on the standby: {rows}")
