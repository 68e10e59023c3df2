"""An index of an unlogged table is being built during a base backup, so its init fork is yet to be made. No fault.
Must hold: a standby on files from that backup can be promoted.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the index is finished before the backup begins."""

from pg_replicas import await_true, catch_up, copy_of, new_volume, small_cluster
from pg_sessions import *

small_cluster()
pg = Postgres("data", volume=new_volume("pg"), settings="wal_keep_size = 1GB").start()
pg.do(
    "create function slow(int) returns int immutable language plpgsql"
    " as 'begin perform pg_advisory_xact_lock_shared(1); return $1; end'",
    "create unlogged table u as select 1 n",
)
gate = Session()
gate("select pg_advisory_lock(1)")
build = spawn("psql", "psql", "-p5501", "-c", "create index on u (slow(n))", **nobody())
await_true(pg, "select count(*) = 1 from pg_locks where not granted")


def finish():
    gate("select pg_advisory_unlock_all()")
    assert build.wait() == 0, "set-up failed: no index"


if CONTROL:
    finish()
standby = copy_of(pg, "standby", 5502, "-R", on_volume=False).start()
finish()
catch_up(standby, pg)
standby.control("promote")
verdict(standby.ask("select pg_is_in_recovery()") == "f", log_lines(standby, "could not create") or "it is promoted")
