"""A long record reaches into a new segment, and a checkpoint and a commit follow. The host is lost, and both copies of a block of that record rot.
It is before the checkpoint, and does not have the segment's header. Must hold (PG6): the rebuilt instance has the commit.
Usage: SCRIPT BINARY PG_PREFIX [short|control]. With `short` the record is within one segment. The control spoils one copy."""

from pg_rotting import *

small_cluster()
pg = Postgres("pg", volume=new_volume("pg")).start()
size = 60000 if "short" in sys.argv else 26500000
pg.do(
    f"select pg_logical_emit_message(true, '', repeat('x', {size}) || repeat('long past ', 3000) || repeat('x', 30000))"
)
pg.do("checkpoint", "create table t as select 1")
lose_host(pg)
rot(lambda block: block.count(b"long past ") > 800)
pg.control("start")
print(*log_lines(pg, "of the WAL", "FATAL", "PANIC"), os.listdir("pg/pg_wal"), sep="\n")
verdict(pg.ask("select count(*) from t") == "1", pg.ask("select count(*) from t")[:40])
