"""A database is moved to another tablespace while a base backup runs.
Must hold: the backup fails or has the database's rows, and the next one has them.
Usage: SCRIPT BINARY PG_PREFIX [control]. In the control the move comes first."""

from pg_replicas import *


def rows_of(name):
    copy = Postgres(name, 5502, fresh=False, settings="shared_preload_libraries = ''").start()
    rows = copy.ask("select count(*) from t", db="app")
    copy.control("stop", "-mimmediate")
    return rows


small_cluster()
pg = Postgres("data", volume=new_volume("pg"), settings="allow_in_place_tablespaces = on\nwal_keep_size = 1GB").start()
pg.do("create tablespace fast location ''", "create tablespace slow location ''", "create database app tablespace slow")
pg.do("create table t as select generate_series(1, 1000) n", db="app")
MOVE = "alter database app set tablespace fast"
if CONTROL:
    pg.do(MOVE)
# Its checkpoint is over once it streams, which takes some seconds.
must("mkdir", "-m700", "backup")
backup = spawn("client", "pg_basebackup", "-p", pg.port, "-cfast", "-N", "-r4M", "-Dbackup", **nobody())
await_true(pg, "select phase = 'streaming database files' from pg_stat_progress_basebackup")
if not CONTROL:
    pg.do(MOVE)
if backup.wait():
    assert log_lines(pg, "moved to another tablespace"), last_words("client", 3)
    must("pg_basebackup", "-p", pg.port, "-cfast", "-N", "-Dnext")
rows = rows_of("next" if backup.returncode else "backup")
verdict(rows == "1000", f"rows in the first backup that ended well: {rows}")
