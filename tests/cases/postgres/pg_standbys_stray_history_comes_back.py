"""A standby crashes in its promotion, just after it has written the history. Another standby, which is a segment further, is promoted in its place.
The first is made its standby, but cannot follow with its own history of timeline 2. So the administrator stops it, and deletes that
timeline's files, or with `replace` copies the true history in. Must hold: it then follows.
Usage: SCRIPT BINARY PG_PREFIX [replace] [files|control]. With `files` it has no volume. The control mends it before any start."""

from pg_replicas import *

small_cluster()
primary = Postgres("primary", 5501, settings="wal_keep_size = 1GB\nwal_retrieve_retry_interval = 200ms").start()
primary.do("create table t (n int)")
other = copy_of(primary, "other", 5503, "-R", on_volume=False).start()
standby = copy_of(primary, "standby", 5502, "-R", on_volume="files" not in sys.argv).start()
primary.do("insert into t values (1)")
catch_up(standby, primary)
(startup,) = standby.child("startup")
steps = [
    "handle SIGUSR1 SIGUSR2 SIGURG nostop noprint",
    "break VolumeArchiveHistories",
    "shell touch armed",
    "continue",
]
steps += [f"shell kill -STOP {standby.postmaster()}", "kill"]
debugger = spawn("gdb", "gdb", "-batch", "-p", startup, *(f"--eval-command={it}" for it in steps))
assert within(60, lambda: os.path.exists("armed")), "set-up failed: gdb does not attach"
standby.control("promote", "-W")
debugger.wait(60)
crash(standby)
(first,) = [it for it in os.listdir("standby/pg_wal") if it.startswith("000000020")]
assert "END_OF_RECOVERY" not in run("pg_waldump", f"standby/pg_wal/{first}").stdout, "set-up failed: too late"

primary.do("select pg_switch_wal()", "insert into t values (2)")
catch_up(other, primary)
primary.control("stop")
other.do("select pg_promote()", "insert into t values (3)")
must("touch", "standby/standby.signal")
must("tee", "-a", "standby/postgresql.auto.conf", data=f"primary_conninfo = 'host={DIR} port=5503'\n")
if not CONTROL:
    standby.start()
    assert not within(3, lambda: standby.ask("select count(*) from t") == "3"), (
        "set-up failed: the history does no harm"
    )
    standby.control("stop")
os.remove(f"standby/pg_wal/{first}"), os.remove("standby/pg_wal/00000002.history")
if "replace" in sys.argv:
    must("cp", "other/pg_wal/00000002.history", "standby/pg_wal")
standby.start()
follows = eventually(lambda: standby.ask("select count(*) from t") == "3")
own, true = (open(f"{it}/pg_wal/00000002.history").read().split()[1] for it in ["standby", "other"])
print(*log_lines(standby, "FATAL")[-1:])
verdict(
    follows,
    f"it has {standby.ask('select count(*) from t')} of 3 rows; its history switches at {own}, the true one at {true}",
)
