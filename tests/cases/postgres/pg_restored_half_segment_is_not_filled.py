"""A standby replays a segment from the archive and pauses inside it. A failover then leaves that timeline later in the same segment. The standby's host is lost.
Rebuilt, it replays on from the new timeline's file, still before the switch. Must hold (PG7): a base backup of it is sound, or fails.
Usage: SCRIPT BINARY PG_PREFIX [control]. The control only crashes."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
primary = Postgres("primary", settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'").start()
primary.do("create table t (n int)")
standby = copy_of(primary, "standby", 5502, settings=f"restore_command = 'cp {DIR}/archive/%f %p'")
must("touch", "standby/standby.signal")
heir = copy_of(primary, "heir", 5503, "-R", on_volume=False).start()
primary.do("insert into t values (0)", "select pg_create_restore_point('first')")
primary.do(
    *["insert into t values (1)"] * 99, "checkpoint", "select pg_create_restore_point('second')", "create table u ()"
)
catch_up(heir, primary)
heir.control("stop")
primary.control("stop")  # This archives its last segment.
standby.control("start", "-o", "-crecovery_target_name=first")
await_true(standby, "select count(*) = 1 and pg_get_wal_replay_pause_state() = 'paused' from t")
heir.start().control("promote")
heir.control("stop")
time.sleep(1)
crash(standby) if CONTROL else lose_host(standby)
standby.control("start", "-o", "-crecovery_target_name=second")
await_true(standby, "select count(*) = 100 and pg_get_wal_replay_pause_state() = 'paused' from t")
print(sorted(os.listdir("standby/pg_wal/archive_status")))
done = run("pg_basebackup", "-p", 5502, "-cfast", "-N", "-D", "backup", timeout=30)
if done.returncode:
    verdict(True, f"the backup fails: {done.stderr[:200]}")
check = run("pg_verifybackup", "backup")
verdict(check.returncode == 0, f"the backup succeeded; pg_verifybackup says: {check.stdout}{check.stderr}")
