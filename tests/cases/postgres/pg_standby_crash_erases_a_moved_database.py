"""A database is moved to another tablespace. Its standby replays that, crashes before its next restartpoint, and starts again.
Must hold: the standby has the database's rows.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the standby makes a restartpoint before it crashes. FILES=1 uses no volume."""

from pg_replicas import *

ON = not os.environ.get("FILES")
small_cluster()
primary = Postgres(
    "primary", 5501, new_volume("primary") if ON else None, settings="allow_in_place_tablespaces = on"
).start()
primary.do("create database app", "create tablespace fast location ''")
primary.do("create table t as select generate_series(1, 1000) n", db="app")
standby = copy_of(primary, "standby", 5502, "-R", on_volume=ON).start()
primary.do("alter database app set tablespace fast")
primary.do("create table later ()")
catch_up(standby, primary)
print("before the crash:", standby.ask("select count(*) from t", db="app"))
if CONTROL:
    standby.do("checkpoint")
crash(standby)
standby.start()
catch_up(standby, primary)
rows = standby.ask("select count(*) from t", db="app")
verdict(rows == "1000", f"rows on the standby: {rows}")
