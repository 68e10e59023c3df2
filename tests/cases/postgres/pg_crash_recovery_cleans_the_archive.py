"""A primary has an archive_cleanup_command, which PostgreSQL ignores there. It copies a database with file_copy, and crashes just after
the record of the next checkpoint. Its recovery makes a restartpoint. An older pg_control stands in for that moment.
Must hold: the archive keeps its WAL. Usage: SCRIPT BINARY PG_PREFIX [control]. The control copies with wal_log."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
settings = f"""archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'
archive_cleanup_command = 'pg_archivecleanup {DIR}/archive %r'"""
pg = Postgres("data", settings=settings).start()
segment = pg.do("select pg_walfile_name(pg_switch_wal())", "checkpoint")
await_true(pg, f"select last_archived_wal >= '{segment}' from pg_stat_archiver")
must("cp", "data/global/pg_control", ".")
pg.do(f"create database copy strategy {'wal_log' if CONTROL else 'file_copy'}")
crash(pg)
must("cp", "pg_control", "data/global")
agent("move", new_volume("pg"), "data")
pg.start().do("select", db="copy")
verdict(os.path.exists(f"archive/{segment}"), f"after the recovery the archive has {os.listdir('archive')}")
