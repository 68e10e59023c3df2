"""As 1093, but the instance crashes with a transaction open, whose last record is not all written yet.
Must hold: after the refusal's steps the instance has every row, as pg_wal has all that the volume ever had.
Usage: SCRIPT BINARY PG_PREFIX [control]. In the control that transaction commits."""

from pg_replicas import *

small_cluster()
pg = Postgres("data", volume=new_volume("pg"), settings="shared_buffers = 128MB\nautovacuum = off").start()
pg.do("create table t (n int)", "checkpoint")
stop(SERVERS[0], how=signal.SIGKILL)
pg.do("insert into t select generate_series(1, 5000)")
session = spawn("session", "psql", "-p5501", stdin=subprocess.PIPE, **nobody())
print(
    "begin; select pg_logical_emit_message(true, '', repeat('x', 6000000));",
    "commit;" * CONTROL,
    file=session.stdin,
    flush=True,
)
time.sleep(2)
crash(pg)
stop(SERVERS[1], how=signal.SIGKILL)
SERVERS[0] = start("server", 0)
assert within(30, lambda: oc("declare-lost", 1, "--accept-data-loss", "--yes").returncode == 0), "set-up failed"
if not pg.control("start"):
    os.rename("data", "old")
    agent("rebuild", "pg", "data")
    must("cp", "-a", "old/pg_wal/.", "data/pg_wal/")
    pg.control("start")
print(*log_lines(pg, "FATAL", "PANIC", "of the WAL"), sep="\n")
rows = pg.ask("select count(*) from t")
verdict(rows == "5000", f"of 5000 rows: {rows[:40]}")
