"""With full_page_writes = off, a VACUUM truncates a table while an ordinary, spread checkpoint runs. It has thrown the dirty pages away,
and the local disk is slow to cut the file. PostgreSQL makes the checkpoint wait for that, but the skeleton has been stored before the
wait, with the old length. The instance crashes just after the checkpoint, so the cut pages come back, too old for their WAL.
Must hold: the instance starts, with every commit.
Usage: SCRIPT BINARY PG_PREFIX [files] [control]. With `files` it runs on no volume, and holds. With `control`, full pages stay on."""

from pg_replicas import *
from pg_sessions import PQ, Session

import threading

small_cluster()
settings = f"""shared_buffers = 256MB
max_wal_size = 200MB
checkpoint_timeout = 1h
autovacuum = off
bgwriter_lru_maxpages = 0
full_page_writes = {"on" if CONTROL else "off"}
"""
pg = Postgres("pg", volume=None if "files" in sys.argv else new_volume("pg"), settings=settings).start()
pg.do(
    "create table accounts (n int, balance int, body text) with (fillfactor = 10)",
    "insert into accounts select n, 0, repeat('a', 700) from generate_series(1, 3000) n",
    "create table queue as select generate_series(1, 230) n",
    "vacuum queue",
    "checkpoint",
    "update accounts set balance = 1",
    "insert into queue values (231), (232)",
)
while not log_lines(pg, "checkpoint starting: wal"):
    pg.do("select pg_logical_emit_message(true, '', repeat('w', 7 << 20))")
pg.do("insert into queue values (233)", "delete from queue where n > 100")

session = Session()
slow_disk = hold_up(session("select pg_backend_pid()"), "ftruncate")
threading.Thread(target=PQ.PQexec, args=(session.link, b"vacuum queue"), daemon=True).start()
await_call("ftruncate")
spawn("hurry", "psql", "-p", pg.port, "-c", "select pg_logical_emit_message(true, '', repeat('w', 100 << 20))", **nobody())
await_true(pg, "select count(*) > 0 from pg_stat_activity where wait_event = 'CheckpointDelayComplete'")
slow_listing = hold_up(pg.child("checkpointer")[0], "getdents64")
stop(slow_disk)
await_call("getdents64")
os.kill(pg.postmaster(), signal.SIGSTOP)
for pid in pg.child(""):
    os.kill(pid, signal.SIGKILL)
stop(slow_listing, how=signal.SIGKILL)
crash(pg)
if not pg.control("start"):
    print(*log_lines(pg, "PANIC", "TRAP", "CONTEXT")[-2:], sep="\n")
    verdict(False, "the instance does not start")
found = pg.ask("select sum(balance), (select count(*) from queue) from accounts")
verdict(found == "3000|100", f"the instance has started, and has {found} of 3000|100")
