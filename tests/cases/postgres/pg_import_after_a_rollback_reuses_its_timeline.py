"""An instance with an archive and a synchronous standby is exported, and later rolled back once. That does not help, so the export
is imported, once, to take the original's place. It begins timeline 2 as well. The manual asks for a `restore_command` only of those
who import one backup twice, or roll back past a failover.
Must hold: the archive goes on, and a standby of the abandoned history confirms nothing (bugs 3002 and 3003).
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` there is no rollback."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
oc("volume", "create", "pg", "--size", "4GiB", check=True)
archiving = "archive_mode = on\narchive_command = 'test ! -f ../archive/%f && cp %p ../archive/%f'\nwal_keep_size = 64MB"
pg = Postgres("pg", volume="pg", fresh=False, settings=archiving).start()
pg.do("create table t (word text)")
oc("snapshot", "create", "pg@before", check=True)
oc("volume", "export", "pg@before", "image", check=True)
if not CONTROL:
    pg.control("stop", "-mimmediate")
    shutil.rmtree("pg")
    oc("snapshot", "rollback", "pg@before", "--yes", check=True)
    agent("rebuild", "pg", "pg")
    pg.start()
quick = "wal_retrieve_retry_interval = 200ms\narchive_mode = off"
standby = copy_of(pg, "standby", 5502, "-R", settings=quick, on_volume=False).start()
pg.do("insert into t select 'abandoned' from generate_series(1, 5000)")
catch_up(standby, pg)

pg.control("stop", "-mimmediate")
shutil.rmtree("pg")
oc("volume", "detach", "pg", check=True)
oc("volume", "import", "restored", "image", check=True)
must("onecopy-postgres-agent", "rebuild", "--cluster", f"{DIR}/cluster.toml", "--volume", "restored", "pg", "--as-original")
standby.control("stop")
pg.start()
print(*(it.split("LOG:  ")[1] for it in log_lines(pg, "selected new timeline")), sep="\n")
faults = []
pg.do("alter system set synchronous_standby_names = '*'", "select pg_reload_conf()")
# It writes on until it is in the segment that the standby has reached.
standby.start()
reached = standby.do("select pg_last_wal_replay_lsn()")
while pg.do(f"select pg_current_wal_lsn() < '{reached}'::pg_lsn - 900000") == "t":
    pg.do("select pg_logical_emit_message(false, '', '')", "select pg_switch_wal()")
try:
    answer = pg.ask("insert into t values ('confirmed')", timeout=15)
    if not answer and standby.do("select count(*) from t where word = 'confirmed'") == "0":
        faults.append("the old standby confirms a commit that it lacks")
except subprocess.TimeoutExpired:
    pass
last = pg.do("select pg_logical_emit_message(false, '', '')", "select pg_walfile_name(pg_switch_wal())").split()[-1]
if not eventually(lambda: os.path.exists(f"pg/pg_wal/archive_status/{last}.done")):
    faults.append("the archive stops at " + pg.do("select last_failed_wal from pg_stat_archiver"))
verdict(not faults, "; ".join(faults) or "the archive goes on, and the old standby confirms nothing")
