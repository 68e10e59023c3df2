"""An instance commits 200 rows, and its host is lost. Both copies of one block of its latest WAL rot, and the block is written
again as docs/operations.md says under Damage.
Must hold: the rebuilt instance has every commit, or is refused with `of its WAL is missing`, as docs/postgresql.md says.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` only one copy rots."""

from pg_rotting import *

small_cluster()
pg = Postgres("data", volume=new_volume("pg")).start()
pg.do("create table t (n int)", "checkpoint")
pg.do("select pg_logical_emit_message(true, 'old', repeat('long past ', 3000))")
pg.do(*(f"insert into t select {n} from pg_logical_emit_message(true, 'pad', repeat('x', 1000))" for n in range(200)))
crash(pg)
rot(lambda block: block.count(b"long past ") > 800)
shutil.rmtree("data")
agent("rebuild", "pg", "data")
if not pg.control("start"):
    print("with the damage:", log_lines(pg, "FATAL")[-1])
    write_lost_blocks()
    if not pg.control("start"):
        verdict("of its WAL is missing" in (why := log_lines(pg, "FATAL", "PANIC")[-1]), why)
rows = pg.ask("select count(*) from t")
verdict(rows == "200", f"it runs with {rows} of 200 confirmed commits")
