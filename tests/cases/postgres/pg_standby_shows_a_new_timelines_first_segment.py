"""A standby replays an archive in which a failover has happened. It pauses shortly before that, in the segment of the switch, which the archive
has only under the new timeline. It shows 100 rows. Its host is lost, and the archive is out of reach.
Must hold (PG6, and 1066): the rebuilt standby shows those rows. Usage: SCRIPT BINARY PG_PREFIX [control].
With STOP=1 it is first stopped cleanly. With FILES=1 it is on files, and keeps its directory. With `control` there is no failover."""

from pg_replicas import *

FILES, STOP = os.environ.get("FILES"), os.environ.get("STOP")
small_cluster()
must("mkdir", "archive")
primary = Postgres("primary", settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'").start()
primary.do("create table t (n int)")
standby = copy_of(primary, "standby", 5502, settings=f"restore_command = 'cp {DIR}/archive/%f %p'", on_volume=not FILES)
must("touch", "standby/standby.signal")
primary.do(*(f"insert into t values ({n})" for n in range(100)), "checkpoint", "select pg_create_restore_point('here')")
primary.do("create table later ()")
if not CONTROL:
    primary.control("stop", "-mimmediate")
    must("touch", "primary/standby.signal")
    primary.start().control("promote")
    # A stop that comes before the archiver has started would archive nothing.
    await_true(primary, "select (pg_stat_file('../archive/00000002.history', true)).size > 0")
primary.control("stop")

standby.control("start", "-o", "-crecovery_target_name=here")
await_true(standby, "select count(*) = 100 and pg_get_wal_replay_pause_state() = 'paused' from t")
time.sleep(1)
standby.control("stop") if STOP else crash(standby)
if not FILES:
    shutil.rmtree("standby")
    agent("rebuild", "standby", "standby")
os.rename("archive", "gone")
if not standby.control("start", "-t20"):
    verdict(False, f"it does not start: {log_lines(standby, 'FATAL', 'PANIC')[-1:]}")
eventually(lambda: standby.ask("select count(*) from t") == "100")
rows = standby.ask("select count(*) from t")
verdict(rows == "100", f"it has {rows} of the 100 rows that it had shown")
