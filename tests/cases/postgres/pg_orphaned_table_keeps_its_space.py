"""A backend crashes in a CREATE TABLE AS, which leaves a file that no table owns. In local files an administrator deletes it.
Here onecopy_drop_orphans() must give its space back, also on a standby, and spare what prepared and running transactions have made.
Usage: SCRIPT BINARY PG_PREFIX [control]. In the control the transaction is rolled back."""

from pg_replicas import await_true, catch_up, copy_of
from pg_sessions import *

USED = "sum(case name when 'used_bytes' then value when 'wal_bytes' then -value end)::bigint"

cluster()
oc("volume", "create", "pg", "--size", "100GiB", check=True)
pg = Postgres("data", volume="pg", settings="autovacuum = off\nmax_prepared_transactions = 1").start()
pg.tablespace()
pg.do("create extension onecopy", "create table kept as select 1", "vacuum full pg_class")
standby = copy_of(pg, "standby", 5502, "-R", settings="allow_in_place_tablespaces = on", on_volume=False).start()
pg.do("begin", "truncate kept", "create table prepared as select 2", "prepare transaction 'p'")

before, session = int(pg.do("checkpoint", f"select {USED} from onecopy_stats")), Session()
session(
    "begin; create table t with (fillfactor = 10) tablespace fast as select repeat('x', 500) from generate_series(1, 20000)"
)
path = session("select pg_relation_filepath('t')")
if CONTROL:
    session("rollback")
pg.do("checkpoint")
os.kill(int(session("select pg_backend_pid()")), signal.SIGKILL)
while not log_lines(pg, "reinitializing"):
    time.sleep(0.1)
pg.answers_within(60, "checkpoint")
assert CONTROL or "not empty" in pg.ask("drop tablespace fast"), "set-up failed: there is no orphan"

running = Session()
running("begin; create table running as select 3")
sweep = spawn(
    "psql", "psql", "-qAtp", pg.port, "-c", "select onecopy_drop_orphans()", stdout=subprocess.PIPE, **nobody()
)
while sweep.poll() is None and pg.do("select count(*) from pg_locks where not granted") == "0":
    time.sleep(0.1)
running("commit")
time.sleep(1)
pg.do("commit prepared 'p'")
if path not in sweep.communicate()[0].split() and not CONTROL:
    verdict(False, "the orphan stays: " + last_words("psql", 3))
await_true(pg, f"select {USED} < {before + (10 << 20)} from onecopy_stats")
catch_up(standby, pg)
on_standby = os.path.exists(f"standby/{path}") and os.path.getsize(f"standby/{path}")
rows = pg.ask("table prepared", "table running", "table kept").split()
dropped = pg.ask("drop tablespace fast")
verdict(
    rows == ["2", "3"] and not dropped and not on_standby,
    f"the other tables have {rows}; DROP TABLESPACE: {dropped or 'works'}; bytes on the standby: {int(on_standby)}",
)
