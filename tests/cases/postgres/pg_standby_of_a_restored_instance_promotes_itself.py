"""An instance was once recovered to a point in time by the manual's recipe, and moved back to a volume. So its postgresql.auto.conf
still has `recovery_target_time` and `recovery_target_action = promote`, which a primary ignores. Later a clone of it is made a standby,
by the manual's recipe too. `rebuild --standby-of` leaves those settings, so the standby promotes itself at the first commit.
Must hold: the standby follows.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the two settings are reset before the snapshot."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
archives = f"archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'"
old = Postgres("old", 5500, volume=new_volume("old"), settings=archives).start()
old.do("create table t (n int)")
must("pg_basebackup", "-p", old.port, "-cfast", "-N", "-D", "pg")
old.do("insert into t values (1)")
moment = old.do("select now()")
old.do("drop table t", "select pg_switch_wal()")
old.control("stop")

with open("pg/postgresql.auto.conf", "a") as conf:
    conf.write(f"""shared_preload_libraries = ''
allow_in_place_tablespaces = on
archive_mode = off
restore_command = 'cp {DIR}/archive/%f %p'
recovery_target_time = '{moment}'
recovery_target_action = promote
""")
must("touch", "pg/recovery.signal")
pg = Postgres("pg", fresh=False).start()
await_true(pg, "select not pg_is_in_recovery()")
pg.control("stop")
agent("move", new_volume("pg"), "pg")
pg.start()
if CONTROL:
    pg.do("alter system reset recovery_target_time", "alter system reset recovery_target_action")

pg.do("select pg_create_physical_replication_slot('reports', true)", "checkpoint")
oc("snapshot", "create", "pg@now", check=True)
oc("volume", "clone", "pg@now", "reports", check=True)
primary = f"host={DIR} port={pg.port}"
place = ["--cluster", "cluster.toml", "--volume", "reports", "reports"]
print(must("onecopy-postgres-agent", "rebuild", *place, "--standby-of", primary, "--slot", "reports"), end="")
standby = Postgres("reports", 5502, fresh=False).start()
pg.do("insert into t values (2)")
follows = eventually(lambda: standby.ask("select count(*) from t") == "2")
print(*log_lines(standby, "recovery stopping", "selected new timeline")[-2:], sep="\n")
wrote = standby.ask("insert into t values (3) returning n")
verdict(follows, f"the standby has {standby.ask('select array_agg(n) from t')} of {{1,2}}, and a write to it gave: {wrote}")
