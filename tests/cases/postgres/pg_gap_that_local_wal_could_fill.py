"""One server is down while an instance commits over four segments with no checkpoint. A second one's disk is lost, and that is accepted.
So a part of the volume's WAL is gone, but pg_wal has all of it. The operator does what the refusal says: rebuild, copy pg_wal in, start.
Must hold: one way or another the instance answers, with every row, and again after its host is lost. Usage: SCRIPT BINARY PG_PREFIX [control].
With `control` the rows are committed before the first server fails, and only another volume loses writes."""

from pg_replicas import *

small_cluster()
pg = Postgres("data", volume=new_volume("pg"), settings="shared_buffers = 128MB\nautovacuum = off").start()
pg.do("create table t (n int, body text)", "checkpoint")
new_volume("other")
COMMITS = [f"insert into t select {n}, repeat('x', 800) from generate_series(1, 50)" for n in range(100)]
COMMITS[30:30] = ["select pg_logical_emit_message(true, '', repeat('x', 20000000))", "select pg_switch_wal()"] * 2
if CONTROL:
    pg.do(*COMMITS)
stop(SERVERS[0], how=signal.SIGKILL)
for block in range(20):
    oc("write", "other", block * 997, data=stamp(1), check=True)
if not CONTROL:
    pg.do(*COMMITS)
stop(SERVERS[1], how=signal.SIGKILL)
SERVERS[0] = start("server", 0)
assert within(30, lambda: oc("declare-lost", 1, "--accept-data-loss", "--yes").returncode == 0), "set-up failed"
if within(15, lambda: not os.path.exists("data/postmaster.pid")):
    os.rename("data", "old")
    agent("rebuild", "pg", "data")
    must("cp", "-a", "old/pg_wal/.", "data/pg_wal/")
    pg.control("start")
else:
    print("it runs on; restarted:", pg.control("restart") or last_words("data", 3))
if pg.ask("select count(*) from t") == "5000":
    lose_host(pg, "pg")
    pg.control("start")
print(*log_lines(pg, "FATAL", "PANIC"), sep="\n")
rows = pg.ask("select count(*) from t")
verdict(rows == "5000", f"of 5000 rows: {rows[:40]}")
