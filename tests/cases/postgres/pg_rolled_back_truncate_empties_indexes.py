"""One transaction moves a table to another tablespace and truncates it, and is rolled back. There is no fault.
Must hold: the table and its index are as before.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the table is not moved. FILES=1 uses no volume."""

from pg_replicas import *

small_cluster()
pg = Postgres(
    "data", volume=None if os.environ.get("FILES") else new_volume("pg"), settings="allow_in_place_tablespaces = on"
).start()
pg.do(
    "create tablespace fast location ''",
    "create table t (n int primary key, body text)",
    "alter table t alter body set storage external",
    "insert into t select generate_series(1, 1000), repeat('x', 3000)",
)
pg.do("begin", *([] if CONTROL else ["alter table t set tablespace fast"]), "truncate t", "rollback")
found = pg.ask("set enable_seqscan = off", "select count(*) from t where n > 0")
bodies = pg.ask("select count(md5(body)) from t")
duplicate = pg.ask("insert into t values (1)")
verdict(
    found == bodies == "1000" and duplicate.startswith("FAILED"),
    f"the index finds {found} of 1000 rows; bodies: {bodies}; a duplicate key is {'refused' if duplicate else 'accepted'}",
)
