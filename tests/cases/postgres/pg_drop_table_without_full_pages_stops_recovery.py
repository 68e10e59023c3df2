"""With full_page_writes = off, a schema of 2,000 tables is dropped while an ordinary, spread checkpoint runs. The commit throws the dirty
pages of all those tables away, and then frees the tables one by one. Its backend is held up in that, the checkpoint ends
without those pages, and PostgreSQL crashes. Recovery replays a table's later WAL on a page that is too old. This is 2501 with no
DROP DATABASE: TRUNCATE, VACUUM FULL and a rollback end in the same call.
Must hold: the instance starts, and the other table has every commit.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control`, full pages stay on."""

from pg_replicas import *
from pg_sessions import PQ, Session

import threading

small_cluster()
settings = f"""shared_buffers = 256MB
max_wal_size = 200MB
checkpoint_timeout = 1h
max_locks_per_transaction = 512
autovacuum = off
bgwriter_lru_maxpages = 0
full_page_writes = {"on" if CONTROL else "off"}
"""
pg = Postgres("pg", volume=new_volume("pg"), settings=settings).start()
every = "do $$ begin for k in 1..2000 loop execute format('{}', k); end loop; end $$".format
pg.do(
    "create table accounts (n int, balance int, body text) with (fillfactor = 10)",
    "insert into accounts select n, 0, repeat('a', 700) from generate_series(1, 3000) n",
    "create schema old",
    every("create table old.t%s as select 1 n"),
)
files = ["pg/" + it for it in pg.do("select pg_relation_filepath('old.t' || k) from generate_series(1, 2000) k").split()]
pg.do("checkpoint", "update accounts set balance = 1", every("insert into old.t%s values (2), (3)"))
while not log_lines(pg, "checkpoint starting: wal"):
    pg.do("select pg_logical_emit_message(true, '', repeat('w', 7 << 20))")
ended = len(log_lines(pg, "checkpoint complete"))
pg.do(every("insert into old.t%s values (4)"))

dropper = Session(pg.port)
tracer = hold_up(dropper("select pg_backend_pid()"), "truncate", after=1)
threading.Thread(target=PQ.PQexec, args=(dropper.link, b"drop schema old cascade"), daemon=True).start()
await_call("truncate", after=1)
print(sum(os.path.getsize(it) > 0 for it in files), "tables were yet to be freed")
if len(log_lines(pg, "checkpoint complete")) > ended:
    sys.exit("set-up failed: the checkpoint has ended already")
spawn("hurry", "psql", "-p", pg.port, "-c", "select pg_logical_emit_message(true, '', repeat('w', 100 << 20))", **nobody())
if not within(40, lambda: len(log_lines(pg, "checkpoint complete")) > ended):
    print("the checkpoint waits for the drop")
# A killed process lasts as long as its tracer holds it.
os.kill(pg.postmaster(), signal.SIGSTOP)
for pid in pg.child(""):
    os.kill(pid, signal.SIGKILL)
stop(tracer, how=signal.SIGKILL)
crash(pg)
if not pg.control("start"):
    shutil.rmtree("pg")
    agent("rebuild", "pg", "pg")
    if not pg.control("start"):
        print(*log_lines(pg, "PANIC", "CONTEXT")[-2:], sep="\n")
        verdict(False, "the instance does not start, in its own directory or in a rebuilt one")
total = pg.ask("select sum(balance) from accounts")
verdict(total == "3000", f"the instance has started, and {total} of 3000 accounts have their last commit")
