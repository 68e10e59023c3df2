"""A standby's servers are down, and its primary commits with synchronous_commit = remote_write. Then both hosts are lost.
Must hold: the commit is not answered, or the rebuilt standby has it. Usage: SCRIPT BINARY PG_PREFIX"""

from pg_replicas import *

small_cluster()
primary = Postgres("primary", settings="synchronous_commit = remote_write").start()
standby = copy_of(primary, "standby", 5502, "-R").start()
primary.do("alter system set synchronous_standby_names = '*'", "select pg_reload_conf()")
await_true(primary, "select sync_state = 'sync' from pg_stat_replication")
primary.do("create table t as select 1")
catch_up(standby, primary)
stop(*SERVERS, how=signal.SIGKILL)
commit = spawn("commit", "psql", "-p5501", "-c", "insert into t values (2)", **nobody())
answered = 1 + within(3, lambda: commit.poll() == 0)
crash(primary), crash(standby)
SERVERS[:] = [start("server", k) for k in range(3)]
shutil.rmtree("standby")
agent("rebuild", "standby", "standby")
standby.start().control("promote")
rows = int(standby.do("select count(*) from t"))
verdict(rows >= answered, f"the standby has {rows} of {answered} answered commits")
