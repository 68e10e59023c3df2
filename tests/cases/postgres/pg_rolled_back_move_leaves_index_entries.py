"""A transaction moves a table to another tablespace, adds rows, and is rolled back. Then other rows are added.
Must hold: the table's index finds none of the rows that were rolled back, and takes their keys.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the table is not moved. FILES=1 uses no volume."""

from pg_replicas import *

small_cluster()
volume = None if os.environ.get("FILES") else new_volume("pg")
pg = Postgres("data", volume=volume, settings="allow_in_place_tablespaces = on\nenable_seqscan = off").start()
pg.do("create tablespace fast location ''", "create table t (n int primary key, owner text)")
move = [] if CONTROL else ["alter table t set tablespace fast"]
pg.do("begin", *move, "insert into t values (1, 'rolled back')", "rollback")
pg.do("insert into t values (2, 'of key 2')")
found, again = pg.ask("select * from t where n = 1"), pg.ask("insert into t values (1, 'again')")
verdict(not found and not again, f"where n = 1 finds: {found or 'nothing'}; an insert of that key: {again or 'done'}")
