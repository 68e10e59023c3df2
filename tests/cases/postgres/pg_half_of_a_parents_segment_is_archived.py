"""A standby with archive_mode = always replays an archive in which a failover has happened, and pauses shortly before that. Its host is lost.
Rebuilt, it replays the rest. Must hold: it archives no half of the old timeline's last segment under the full name.
Usage: SCRIPT BINARY PG_PREFIX [on] [control]. With `on` that is its archive_mode, and it is promoted. The control only crashes."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
command = f"cmp -s %p {DIR}/archive/%f || (test ! -f {DIR}/archive/%f && cp %p {DIR}/archive/%f)"
primary = Postgres("primary", settings=f"archive_mode = on\narchive_command = '{command}'").start()
primary.do("create table t (n int)")
settings = f"archive_mode = {'on' if 'on' in sys.argv else 'always'}\nrestore_command = 'cp {DIR}/archive/%f %p'"
standby = copy_of(primary, "standby", 5502, settings=settings)
must("touch", "standby/standby.signal")
segment = primary.do("insert into t values (0)", "select pg_walfile_name(pg_create_restore_point('here'))")
primary.do(*["insert into t values (1)"] * 99)
primary.control("stop", "-mimmediate")
must("touch", "primary/standby.signal")
primary.start().control("promote")
primary.do("select pg_switch_wal()", "checkpoint", "insert into t values (2)")
primary.control("stop")

standby.control("start", "-o", "-crecovery_target_name=here")
await_true(standby, "select count(*) = 1 and pg_get_wal_replay_pause_state() = 'paused' from t")
time.sleep(1)
crash(standby) if CONTROL else lose_host(standby)
await_true(standby.start(), "select count(*) = 101 from t")
assert not os.path.exists(f"archive/{segment}"), "set-up failed"
if "on" in sys.argv:
    standby.control("promote")
standby.do("checkpoint")
if not within(6, lambda: os.path.exists(f"archive/{segment}")):
    verdict(True, f"the archive has {sorted(os.listdir('archive'))}")
time.sleep(1)
commits = run("pg_waldump", f"archive/{segment}").stdout.count("COMMIT")
verdict(commits >= 100, f"it has archived {segment} with {commits} of its 100 commits")
