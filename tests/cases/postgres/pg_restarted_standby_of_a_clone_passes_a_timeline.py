"""A standby is made from a clone by the manual's recipe, and streams. `pg_receivewal` keeps the primary's WAL. Another standby was promoted
for a drill, and thrown away. The primary is lost, and the first standby is restarted and promoted. No volume is rolled back.
Must hold (PG7, PG16): a base backup that is recovered from the received WAL has the commits after the failover.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the standby is not restarted."""

from pg_replicas import *

small_cluster()
must("mkdir", "received")
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "pg")
pg = Postgres("pg", volume=new_volume("pg"), fresh=False, settings="wal_keep_size = 64MB").start()
pg.do("create table t (site text)", "select pg_create_physical_replication_slot('standby', true)")


def receive_from(source):
    receiver = spawn("receiver", "pg_receivewal", "-p", str(source.port), "-D", "received", "--synchronous", **nobody())
    await_true(source, "select count(*) = 1 from pg_stat_replication where application_name = 'pg_receivewal'")
    return receiver


def end_segment(source):
    last = source.do("select pg_walfile_name(pg_switch_wal())")
    eventually(lambda: os.path.exists(f"received/{last}")) or sys.exit(f"set-up failed: {last} was not received")


receiver = receive_from(pg)
backup = copy_of(pg, "backup", 5503, settings=f"restore_command = 'cp {DIR}/received/%f %p'", on_volume=False)
drill = copy_of(pg, "drill", 5504, "-R").start()
await_true(drill, "select pg_promote()")
drill.control("stop")

oc("snapshot", "create", "pg@now", check=True)
oc("volume", "clone", "pg@now", "standby", check=True)
role = ["--standby-of", f"host={DIR} port={pg.port}", "--slot", "standby"]
must("onecopy-postgres-agent", "rebuild", "--cluster", "cluster.toml", "--volume", "standby", "standby", *role)
standby = Postgres("standby", 5502, fresh=False).start()
pg.do("insert into t select 'first' from generate_series(1, 100)")
end_segment(pg)
catch_up(standby, pg)
stop(receiver, how=signal.SIGKILL)
pg.control("stop")
if not CONTROL:
    standby.control("stop"), standby.start()

await_true(standby, "select pg_promote()")
receive_from(standby)
standby.do("insert into t select 'second' from generate_series(1, 100)")
end_segment(standby)

must("touch", "backup/recovery.signal")
await_true(backup.start(), "select not pg_is_in_recovery()")
histories = ", ".join(sorted(it for it in os.listdir("received") if it.endswith(".history")))
found = backup.do("select count(*) from t where site = 'second'")
verdict(found == "100", f"it received {histories}, and the recovery ended with {found} of 100 rows from after the failover")
