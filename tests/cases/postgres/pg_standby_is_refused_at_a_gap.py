"""Both copies of a block of a primary's WAL rot. It is from before the last checkpoint, in the current segment, and a standby has it.
Must hold (PG8): after the primary's next start the standby follows again, and so it does after a later rebuild.
Usage: SCRIPT BINARY PG_PREFIX [lost|brought]. With `lost` the primary's host is lost before that start.
With `brought` it is lost too. The block has the segment's header, so it is refused until the standby's segment is copied in."""

from pg_rotting import *


def follows(rows):
    primary.start().do("insert into t values (1)")
    if not eventually(lambda: standby.ask("select count(*) from t") == str(rows)):
        verdict(False, log_lines(standby, "FATAL")[-1:])


small_cluster()
primary = Postgres("primary", volume=new_volume("primary"), settings="wal_retrieve_retry_interval = 100ms").start()
standby = copy_of(primary, "standby", 5502, "-R", on_volume=False).start()
if sys.argv[-1] == "lost":
    primary.do("select pg_logical_emit_message(true, '', repeat('x', 30000))")
primary.do(
    "select pg_logical_emit_message(true, '', repeat('long past ', 3000))", "create table t (n int)", "checkpoint"
)
segment = primary.do("select pg_walfile_name(pg_current_wal_lsn())")
catch_up(standby, primary)
lose_host(primary) if sys.argv[-1] in ("lost", "brought") else crash(primary)
rot(lambda block: block.count(b"long past ") > 800)
if sys.argv[-1] == "brought":
    if primary.control("start") or not log_lines(primary, "of its WAL is missing"):
        verdict(False, f"no refusal names the block: {last_words('primary', 5)}")
    must("cp", f"standby/pg_wal/{segment}", "primary/pg_wal")
follows(1)
lose_host(primary)
follows(2)
verdict(True, "the standby follows")
