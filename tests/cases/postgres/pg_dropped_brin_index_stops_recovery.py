"""With full_page_writes = off, rows go into a table with a BRIN index, the table is dropped, and PostgreSQL crashes.
Must hold: it starts again, with its commits.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the table is not dropped. FILES=1 uses no volume."""

from pg_replicas import *

small_cluster()
pg = Postgres(
    "data", volume=None if os.environ.get("FILES") else new_volume("pg"), settings="full_page_writes = off"
).start()
pg.do(
    "create table t (n int)",
    "insert into t values (0)",
    "create index b on t using brin (n) with (pages_per_range = 1)",
    "checkpoint",
)
pg.do("insert into t select generate_series(1, 2000)", "select brin_summarize_new_values('b')")
pg.do(*([] if CONTROL else ["drop table t"]), "create table kept as select 1")
time.sleep(1)
crash(pg)
started = pg.control("start")
verdict(
    started and pg.ask("table kept") == "1",
    "it has recovered" if started else str(log_lines(pg, "signal", "PANIC", "FATAL")[-1:]),
)
