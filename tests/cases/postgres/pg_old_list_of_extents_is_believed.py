"""Both copies of a block rot that lists the extents of some tables. First it is one that no checkpoint has seen, and it is written again as
zeros. Then it is written again from an older export, as docs/operations.md says under Damage.
Must hold: each start is refused. Usage: SCRIPT BINARY PG_PREFIX [control]. In the control the block is written again as it was."""

from pg_replicas import *

SECOND_LIST = 512 * 128


def make_tables(first, count):
    pg.do(*(f"create table t{it} as select {it} n" for it in range(first, first + count)))


def take_list():
    eventually(lambda: oc("volume", "detach", "pg", "--take-over").returncode == 0)
    return oc("read", "pg", SECOND_LIST, check=True).stdout


def is_refused_with(block):
    """What becomes of a lost block is only that it is written again."""
    right = take_list()
    assert any(right) and block != right, "set-up failed: the list has not changed"
    oc("write", "pg", SECOND_LIST, data=right if CONTROL else block, check=True)
    if pg.control("start"):
        return CONTROL
    print(why := log_lines(pg, "FATAL")[-1])
    take_list()
    oc("write", "pg", SECOND_LIST, data=right, check=True)
    pg.start()
    return "it has lost block" in why


small_cluster()
initial = "synchronous_commit = off\nautovacuum = off\ncheckpoint_timeout = 1d\nshared_buffers = 1MB"
must("initdb", "-N", "--auth=trust", "data")
# Fewer databases leave room in the first list.
pg = Postgres("data", fresh=False, settings=initial).start()
pg.do("alter database template0 is_template false", "alter database template1 is_template false")
pg.do("drop database template0", "drop database template1")
pg.control("stop")
agent("move", new_volume("pg"), "data")
pg.start()
make_tables(0, 400)
pg.do("set synchronous_commit = on", "select count(*) from pg_proc, pg_current_xact_id()")
crash(pg)
refusals = is_refused_with(bytes(BLOCK))

pg.control("stop")
older = take_list()
pg.start()
make_tables(400, 50)
pg.control("stop")
refusals += is_refused_with(older)
verdict(refusals == 2 and pg.ask("table t449") == "449", f"starts that were refused: {refusals} of 2")
