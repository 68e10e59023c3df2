"""A primary on files makes a tablespace, and its standby on a volume is backed up before the next checkpoint.
Must hold: the backup runs on files, or is refused and works after the checkpoint that the refusal asks for.
Usage: SCRIPT BINARY PG_PREFIX [control]. In the control the checkpoint comes first."""

from pg_replicas import *

small_cluster()
primary = Postgres("primary", 5501).start()
standby = copy_of(primary, "standby", 5502, "-R").start()
primary.tablespace()
primary.do("create table t tablespace fast as select generate_series(1, 1000)")
catch_up(standby, primary)
BACKUP = ["pg_basebackup", "-p5502", "-cfast", "-N", "-Dbackup"]
if CONTROL or "Run CHECKPOINT on the primary" in run(*BACKUP).stderr:
    primary.do("checkpoint")
    catch_up(standby, primary)
    must(*BACKUP)
primary.control("stop")
os.remove("backup/standby.signal")
open("backup/postgresql.auto.conf", "a").write("shared_preload_libraries = ''\nallow_in_place_tablespaces = on\n")
restored = Postgres("backup", 5503, fresh=False)
restored.control("start")
print(*log_lines(restored, "FATAL")[:1])
verdict((rows := restored.ask("select count(*) from t")) == "1000", f"rows in the backup: {rows}")
