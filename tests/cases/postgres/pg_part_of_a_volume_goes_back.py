"""Of three servers, one is down while an instance changes every row and makes a checkpoint. Then a second one's disk is lost, and that
is accepted. Their shards go back. The third server has the instance's head, which does not.
Must hold: the instance gives no old row. It stops, and its directory is refused with `is older than this data directory` (PG3).
Usage: SCRIPT BINARY PG_PREFIX [running|control]. With `running` it is not stopped for the loss. With `control` the first server catches up."""

from pg_replicas import *

small_cluster()
pg = Postgres("data", volume=new_volume("pg"), settings="shared_buffers = 1MB\nautovacuum = off").start()
pg.do(
    "create table t with (fillfactor = 10) as select 'old' age, repeat('x', 800) from generate_series(1, 3000)",
    "checkpoint",
)
(keeper, *_) = (k for k in range(3) if b"onecopy for PostgreSQL" in open(f"server-{k}/blocks", "rb").read())
behind, lost = {0, 1, 2} - {keeper}
stop(SERVERS[behind], how=signal.SIGKILL)
pg.do("update t set age = 'new'", "checkpoint")
if not (is_running := sys.argv[-1] == "running"):
    pg.control("stop")
if CONTROL:
    SERVERS[behind] = start("server", behind)
    settle(30)
stop(SERVERS[lost], how=signal.SIGKILL)
if not CONTROL:
    SERVERS[behind] = start("server", behind)
assert within(30, lambda: oc("declare-lost", lost, "--accept-data-loss", "--yes").returncode == 0), "set-up failed"
if not is_running:
    pg.control("start")
rows = pg.ask("select count(*) from t where age = 'new'")
if rows.isdigit() or CONTROL:
    verdict(rows == "3000", f"it answers, and has {rows} of 3000 confirmed changes")
within(30, lambda: not os.path.exists("data/postmaster.pid"))
verdict(log_lines(pg, "is older than this data directory"), log_lines(pg, "FATAL", "PANIC")[-1:] or rows)
