"""A connection breaks while it streams the padding after a switch of segments. The standby, on a volume, has a
restore_command and archive_mode = always, and is then restarted. Must hold: the standby starts, stays up and serves a base backup.
Usage: SCRIPT BINARY PG_PREFIX [backup] [files|control]. With `backup` the standby archives nothing.
With `files` it has no volume. With `control` the padding arrives whole before the break."""

from pg_replicas import *

small_cluster()
must("mkdir", "first", "second")
command = f"while test -f {DIR}/slow; do sleep 0.1; done; cp %p {DIR}/first/%f"
primary = Postgres("primary", 5501, settings=f"archive_mode = on\narchive_command = '{command}'").start()
settings = f"""archive_mode = {"off" if "backup" in sys.argv else "always"}\narchive_command = 'cp %p {DIR}/second/%f'
restore_command = 'cp {DIR}/first/%f %p'\nwal_retrieve_retry_interval = 500ms"""
standby = copy_of(primary, "standby", 5502, "-R", settings=settings, on_volume="files" not in sys.argv).start()
primary.do("create table t (n int)")
# Like any standby that has run for a while, it gets recycled segments, which have old WAL.
for _ in range(4):
    primary.do("select pg_logical_emit_message(true, '', repeat('x', 17000000))", "checkpoint")
    catch_up(standby, primary)
    standby.do("checkpoint")
must("touch", "slow")  # The archive takes longer than the stream.
(receiver,) = standby.child("walreceiver")
if not CONTROL:
    os.kill(receiver, signal.SIGSTOP)  # As a slow link would, this keeps most of the padding at the primary.
segment = primary.do("insert into t values (1)", "select pg_walfile_name(pg_switch_wal())")
time.sleep(2)
primary.do("select pg_terminate_backend(pid, 5000) from pg_stat_replication")
if not CONTROL:
    os.kill(receiver, signal.SIGCONT)
time.sleep(2)
primary.do("insert into t values (2)")
catch_up(standby, primary)
os.remove("slow")
await_true(primary, f"select last_archived_wal >= '{segment}' from pg_stat_archiver")

standby.control("restart", "-t20")
standby.answers_within(20)
is_backed_up = run("pg_basebackup", "-p", 5502, "-cfast", "-N", "-D", "backup").returncode == 0
eventually(lambda: not os.path.exists(f"standby/pg_wal/archive_status/{segment}.ready"))
crashes = log_lines(standby, "has been overwritten")
verdict(is_backed_up and not crashes, f"a backup was taken: {is_backed_up}; crashes: {crashes[:1]}")
