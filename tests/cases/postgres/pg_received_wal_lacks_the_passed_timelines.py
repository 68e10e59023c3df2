"""`pg_receivewal` keeps an instance's WAL. One standby was promoted for a drill, and thrown away. Later the primary is lost, another standby
is promoted, and `pg_receivewal` follows that. A base backup is then recovered from what it has received.
Must hold (PG7): the recovery has the commits after the failover, as with stock PostgreSQL.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` there was no drill. With `files` the promoted standbys have no volumes.
With `back` the standby is rolled back before its promotion."""

from pg_replicas import *

small_cluster()
must("mkdir", "received")
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
pg = Postgres("pg", fresh=False, settings="wal_keep_size = 64MB").start()
on_volume = "files" not in sys.argv
pg.do("create table t (site text)")


def receive_from(source):
    receiver = spawn("receiver", "pg_receivewal", "-p", str(source.port), "-D", "received", "--synchronous", **nobody())
    await_true(source, "select count(*) = 1 from pg_stat_replication where application_name = 'pg_receivewal'")
    return receiver


def end_segment(source):
    last = source.do("select pg_walfile_name(pg_switch_wal())")
    within(40, lambda: os.path.exists(f"received/{last}")) or sys.exit(f"set-up failed: {last} was not received")


receiver = receive_from(pg)
recovering = f"restore_command = 'cp {DIR}/received/%f %p'"
backup = copy_of(pg, "backup", 5503, settings=recovering, on_volume=False)
if not CONTROL:
    drill = copy_of(pg, "drill", 5504, "-R", on_volume=on_volume).start()
    await_true(drill, "select pg_promote()")
    drill.control("stop")
standby = copy_of(pg, "standby", 5502, "-R", on_volume=on_volume).start()
pg.do("insert into t select 'first' from generate_series(1, 100)")
end_segment(pg)
catch_up(standby, pg)
stop(receiver, how=signal.SIGKILL)
pg.control("stop")
if "back" in sys.argv:
    go_back(standby)

await_true(standby, "select pg_promote()")
receive_from(standby)
standby.do("insert into t select 'second' from generate_series(1, 100)")
end_segment(standby)

must("touch", "backup/recovery.signal")
backup.start()
await_true(backup, "select not pg_is_in_recovery()")
histories = ", ".join(sorted(it for it in os.listdir("received") if it.endswith(".history")))
found = backup.do("select count(*) from t where site = 'second'")
verdict(found == "100", f"it received {histories}, and the recovery ended with {found} of 100 rows from after the failover")
