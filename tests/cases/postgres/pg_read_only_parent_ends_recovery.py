"""An archive keeps its files read-only, and has a segment on two timelines. They are copied by hand into a standby's pg_wal.
Must hold (PG7, PG8): it replays them, as stock PostgreSQL does.
Usage: SCRIPT BINARY PG_PREFIX [files] [control]. With `files` it has no volume. In the control the archive is writable."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
primary = Postgres(
    "primary",
    settings=f"archive_mode = on\narchive_command = 'install -m {600 if CONTROL else 400} %p {DIR}/archive/%f'",
).start()
primary.do("create table t (n int)")
heir = copy_of(primary, "heir", 5503, "-R", on_volume=False).start()
standby = copy_of(primary, "standby", 5502, on_volume="files" not in sys.argv)
must("touch", "standby/standby.signal")
primary.do("insert into t values (0)")
catch_up(heir, primary)
heir.control("promote")
heir.do("insert into t values (1)")
primary.control("stop"), heir.control("stop")
for name in os.listdir("archive"):
    if not os.path.exists(f"standby/pg_wal/{name}"):
        must("cp", f"archive/{name}", "standby/pg_wal")
standby.control("start")
verdict(eventually(lambda: standby.ask("select count(*) from t") == "2"), str(log_lines(standby, "FATAL", "PANIC")[:3]))
