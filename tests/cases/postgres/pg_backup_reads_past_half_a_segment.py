"""A standby replays an archive in which a failover has happened, and pauses before that. Its host is lost. Rebuilt, it replays to a later point,
still before the switch. Must hold (PG7): a base backup of it is sound, or fails.
Usage: SCRIPT BINARY PG_PREFIX [copied] [control]. With `copied` it gets the new timeline's segment by hand. The control only crashes."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
primary = Postgres("primary", settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'").start()
primary.do("create table t (n int)")
standby = copy_of(primary, "standby", 5502, settings=f"restore_command = 'cp {DIR}/archive/%f %p'")
must("touch", "standby/standby.signal")
primary.do("insert into t values (0)", "select pg_create_restore_point('first')")
primary.do(
    *["insert into t values (1)"] * 99, "checkpoint", "select pg_create_restore_point('second')", "create table u ()"
)
primary.control("stop", "-mimmediate")
must("touch", "primary/standby.signal")
primary.start().control("promote")
primary.control("stop")

standby.control("start", "-o", "-crecovery_target_name=first")
await_true(standby, "select count(*) = 1 and pg_get_wal_replay_pause_state() = 'paused' from t")
time.sleep(1)
crash(standby) if CONTROL else lose_host(standby)
if "copied" in sys.argv:
    standby.control("start", "-o", "-crecovery_target_name=second -crestore_command= -cwal_retrieve_retry_interval=300")
    for name in sorted(it for it in os.listdir("archive") if it.startswith("000000020")):
        must("cp", f"archive/{name}", "segment")
        os.rename("segment", f"standby/pg_wal/{name}")
else:
    standby.control("start", "-o", "-crecovery_target_name=second")
await_true(standby, "select count(*) = 100 and pg_get_wal_replay_pause_state() = 'paused' from t")
done = run("pg_basebackup", "-p", 5502, "-cfast", "-N", "-D", "backup", timeout=30)
if done.returncode:
    verdict(True, f"the backup fails: {done.stderr[:200]}")
check = run("pg_verifybackup", "backup")
verdict(check.returncode == 0, f"the backup succeeded; pg_verifybackup says: {check.stdout}{check.stderr}")
