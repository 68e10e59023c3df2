"""While a base backup runs, a database is copied with STRATEGY file_copy, and the original is dropped.
Must hold: the backup fails, or has the copy's rows.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the original stays."""

from pg_replicas import *

small_cluster()
pg = Postgres("data", volume=new_volume("pg")).start()
pg.do("create database app")
pg.do("create table t as select generate_series(1, 1000) n", db="app")
backup = spawn("copying", "pg_basebackup", "-p", 5501, "-cfast", "-N", "-r4M", "-D", "backup", **nobody())
await_true(pg, "select backup_streamed > 0 from pg_stat_progress_basebackup")
pg.do("create database copy template app strategy file_copy", *([] if CONTROL else ["drop database app"]))
if backup.wait():
    verdict(bool(log_lines(pg, "files were copied")), last_words("copying"))
must("pg_verifybackup", "backup")
restored = Postgres("backup", 5502, fresh=False, settings="shared_preload_libraries = ''").start()
rows = restored.ask("select count(*) from t", db="copy")
verdict(rows == "1000", f"rows of the copy in a verified backup: {rows}")
