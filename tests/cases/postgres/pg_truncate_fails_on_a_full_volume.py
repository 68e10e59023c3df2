"""A load fills the volume. The administrator truncates a large table, and vacuums the table of the load, which was rolled back.
Must hold (PG12): both work and give space back. Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` the load ends earlier."""

from pg_replicas import small_cluster
from pg_sessions import *

small_cluster()
oc("volume", "create", "pg", "--size", "980MiB", check=True)
pg = Postgres("data", volume="pg", settings="autovacuum = off").start()
ROWS = "select n, repeat('x', 500) from generate_series(1, {}) n"
# It takes most of the room, and writes no WAL. The load's and its VACUUM's must fit what is kept for the WAL.
pg.do("create unlogged table ballast (n int, body text) with (fillfactor = 10)")
pg.do("insert into ballast " + ROWS.format(92000))
for table in "old", "loaded":
    pg.do(f"create table {table} (n int primary key, body text) with (fillfactor = 10)")
pg.do("insert into old " + ROWS.format(2000))
failure = pg.ask("begin", "insert into loaded " + ROWS.format(5000 if CONTROL else 100000), "rollback")
assert CONTROL or "is full" in failure, "set-up failed: " + failure
sizes = "select pg_total_relation_size('old') >> 20, pg_total_relation_size('loaded') >> 20"
before, answers = pg.do(sizes), [pg.ask(it) for it in ("truncate old", "vacuum loaded")]
print(*answers, sep="\n")
verdict(
    not any(answers),
    f"{sum(map(bool, answers))} of TRUNCATE and VACUUM fail; MiB before {before}, after {pg.do(sizes)}",
)
