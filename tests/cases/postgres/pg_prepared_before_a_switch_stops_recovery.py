"""A primary has a prepared transaction, and copies a database with file_copy. Its standby is promoted within the same segment.
A base backup is then recovered from the archive, by the manual's recipe. Must hold: the recovery ends, with every commit.
Usage: SCRIPT BINARY PG_PREFIX [volume|stock|control]. With `volume` the backup is moved to one first. With `stock` the postgres in
PG_PREFIX/../stock-postgres recovers it. With `control` the copy uses wal_log."""

from pg_replicas import *

small_cluster()
must("mkdir", "archive")
settings = f"max_prepared_transactions = 2\narchive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'"
primary = Postgres("primary", 5501, volume=new_volume("pg"), settings=settings).start()
primary.do("create table t (n int)")
settings = f"archive_mode = off\nrestore_command = 'cp {DIR}/archive/%f %p'"
restored = copy_of(primary, "restored", 5503, settings=settings, on_volume="volume" in sys.argv)
standby = copy_of(primary, "standby", 5502, "-R").start()
primary.do("begin; insert into t values (1); prepare transaction 'p'")
primary.do(f"create database copy strategy {'wal_log' if CONTROL else 'file_copy'}", "commit prepared 'p'")
catch_up(standby, primary)
crash(primary)
standby.do("select pg_promote()", "insert into t values (2)")
segment = standby.do("select pg_walfile_name(pg_switch_wal())")
await_true(standby, f"select last_archived_wal = '{segment}' from pg_stat_archiver")

if "stock" in sys.argv:
    restored.prefix = shutil.copytree(PREFIX, f"{DIR}/stock")
    shutil.copy(f"{PREFIX}/../stock-postgres", "stock/bin/postgres")
must("touch", "restored/recovery.signal")


def has_recovered():
    return restored.ask("select count(*) from t where not pg_is_in_recovery()") == "2"


restored.control("start")
eventually(lambda: has_recovered() or not os.path.exists("restored/postmaster.pid"))
failures = log_lines(restored, "ERROR", "checkpoint request")
verdict(has_recovered() and not failures, "\n".join(failures) or f"it has recovered both commits: {has_recovered()}")
