"""Both copies of a block of WAL rot, and nobody writes it again. First it is from before the last checkpoint, and then from after it.
Must hold: the rebuilt instance has its rows the first time. The second time it is refused, and told which block to recover.
Usage: SCRIPT BINARY PG_PREFIX"""

from pg_rotting import *


def starts_without(text, *then):
    pg.do(f"select pg_logical_emit_message(true, '', repeat('{text}', 3000))", *then)
    lose_host(pg, "pg")
    rot(lambda block: block.count(text.encode()) > 800)
    return pg.control("start")


small_cluster()
pg = Postgres("data", volume=new_volume("pg")).start()
if not starts_without("long past ", "create table t as select generate_series(1, 1000) n", "checkpoint"):
    verdict(False, log_lines(pg, "FATAL", "PANIC")[-1])
rows = pg.ask("select count(*) from t")
is_refused = not starts_without("the last ") and bool(log_lines(pg, "of its WAL is missing: block"))
verdict(rows == "1000" and is_refused, f"{rows} of 1000 rows without old WAL; refused without the latest: {is_refused}")
