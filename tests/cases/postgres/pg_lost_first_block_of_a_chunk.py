"""Both copies of two blocks of the latest run's WAL rot, and are written again. They are from before the last checkpoint, and each is the
first of its chunk. Then the same befalls the block of the very last commit.
Must hold: the rebuilt instance has its rows the first time, and is refused the second time, unless it has that commit.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` only one copy rots."""

from pg_rotting import *


def starts_without(is_chosen):
    lose_host(pg, "pg")
    rot(is_chosen)
    if pg.control("start"):
        return True
    write_lost_blocks()
    return pg.control("start")


def starts_a_chunk(block):
    run, number, _, timeline = struct.unpack_from("<QQQI", block)
    return run > 1 << 32 and number in (0, 2048) and timeline == 1


small_cluster()
pg = Postgres("data", volume=new_volume("pg"), settings="wal_keep_size = 1GB\nautovacuum = off").start()
pg.do("select pg_switch_wal()", "select pg_logical_emit_message(true, '', repeat('x', 1000000))")
pg.do("create table t as select generate_series(1, 1000) n", "checkpoint")
if not starts_without(starts_a_chunk):
    verdict(False, f"without old WAL: {log_lines(pg, 'FATAL', 'PANIC')[-1]}")
if (rows := pg.ask("select count(*) from t")) != "1000":
    verdict(False, f"without old WAL: {rows} of 1000 rows")

pg.do("insert into t select 0 from pg_logical_emit_message(true, '', repeat('the last ', 3000))")
time.sleep(3)
if not starts_without(lambda block: block.count(b"the last ") > 800):
    verdict("of its WAL is missing" in (why := log_lines(pg, "FATAL", "PANIC")[-1]), why)
verdict((rows := pg.ask("select count(*) from t")) == "1001", f"without the last commit's WAL: {rows} of 1001 rows")
