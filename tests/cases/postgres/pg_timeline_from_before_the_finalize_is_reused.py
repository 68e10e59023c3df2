"""A standby is promoted while the cluster is in version 7, with this release everywhere. The upgrade is then finalized, and the
instance runs on through checkpoints. The old primary's volume is later rolled back to before the failover.
Must hold (postgresql.md): the new timeline's number passes every one that the instance or its standbys have been on in this cluster.
Usage: SCRIPT BINARY PG_PREFIX OLD_BINARY [control]. With `control` the new primary is restarted after the finalize."""

import prelude
from pg_replicas import *

new, prelude.BIN = prelude.BIN, os.path.abspath(sys.argv[3])
small_cluster()
prelude.BIN = new
for role, processes in ("coordinator", COORDINATORS), ("server", SERVERS):
    for k, it in enumerate(processes):
        stop(it)
        processes[k] = start(role, k)
        oc("status", "--wait", "30s", check=True)

pg = Postgres("pg", volume=new_volume("pg")).start()
pg.do("create table t as select 1 n")
standby = copy_of(pg, "standby", 5502, "-R").start()
catch_up(standby, pg)
oc("snapshot", "create", "pg@before", check=True)
pg.control("stop")
standby.do("select pg_promote()", "insert into t values (2)", "checkpoint")
print(oc("upgrade", "finalize", check=True).text)
if CONTROL:
    standby.control("restart")
standby.do("insert into t values (3)", "checkpoint", "select pg_switch_wal()", "checkpoint")


def timeline(it):
    return int(it.do("select pg_walfile_name(pg_current_wal_lsn())")[:8], 16)


earlier = timeline(standby)
standby.control("stop")
shutil.rmtree("pg")
oc("snapshot", "rollback", "pg@before", "--yes", check=True)
agent("rebuild", "pg", "pg")
later = timeline(pg.start())
verdict(later > earlier, f"the failover began timeline {earlier}, and the rollback after the finalize {later}")
