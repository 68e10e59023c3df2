"""A logical slot advances while the agent lists the directory: after pg_logical, and before pg_replslot. The host is lost before the
next skeleton. A transaction was open at the slot's new start, so decoding from there needs the snapshot's file. A pipe holds the agent up.
Must hold: the rebuilt slot gives every commit that it had not given. Usage: SCRIPT BINARY PG_PREFIX."""

from pg_replicas import *
from pg_sessions import Session

CHANGES = "select data from pg_logical_slot_get_changes('feed', null, null)"

small_cluster()
must("mkdir", "memory")
subprocess.run("mount -t tmpfs tmpfs memory".split(), check=True)
atexit.register(subprocess.run, "umount -l memory".split())
pg = Postgres("memory/data", volume=new_volume("pg"), settings="wal_level = logical\nautovacuum = off")
# A tmpfs lists by age.
for name in ["pg_logical", "pg_replslot"]:
    if (names := os.listdir(pg.name)).index("pg_logical") > names.index("pg_replslot"):
        os.rename(f"{pg.name}/{name}", "memory/away"), os.rename("memory/away", f"{pg.name}/{name}")
pg.start().do("create table t (n int)", "select pg_create_logical_replication_slot('feed', 'test_decoding')")
first, second = Session(), Session()
first("begin; insert into t values (1)")
pg.do("select pg_log_standby_snapshot()")
first("commit")
second("begin; insert into t values (2)")
pg.do("select pg_log_standby_snapshot()", "insert into t values (3)")


def in_background(statement):
    return spawn("psql", "psql", "-qAtp", pg.port, "-c", statement, **nobody())


must("mkfifo", pipe := f"{pg.name}/pg_logical/snapshots/pipe")
saving = in_background("alter system set work_mem = '5MB'")
with open(pipe, "w"):
    before = os.stat(state := f"{pg.name}/pg_replslot/feed/state").st_ino
    in_background(CHANGES)
    assert eventually(lambda: os.stat(state).st_ino != before), "set-up failed: the slot stays"
    os.remove(pipe), must("mkfifo", pipe)
saving.wait()
lose_host(pg, "pg")
pg.start().do("insert into t values (4)")
changes = pg.ask(CHANGES)
verdict("n[integer]:4" in changes, f"after the loss the slot gives: {changes.split()}")
