"""An instance archives its WAL. Both copies of a block rot, which holds WAL of the current segment from before the last start.
The block is written again as docs/operations.md says, the host is rebuilt, and the instance goes on until that segment is archived.
Must hold: the start is refused, or a base backup and the archive give every commit.
Usage: SCRIPT BINARY PG_PREFIX [control]. With `control` only one copy rots."""

from pg_rotting import *

small_cluster()
must("mkdir", "archive")
pg = Postgres(
    "data", volume=new_volume("pg"), settings=f"archive_mode = on\narchive_command = 'cp %p {DIR}/archive/%f'"
).start()
pg.do("create table t (n int)")
backup = copy_of(
    pg, "backup", 5502, on_volume=False, settings=f"archive_mode = off\nrestore_command = 'cp {DIR}/archive/%f %p'"
)
pg.do(
    "select pg_logical_emit_message(true, 'pad', repeat('x', 30000))",
    "select pg_logical_emit_message(true, 'old', repeat('long past ', 3000))",
    "select pg_logical_emit_message(true, 'pad', repeat('x', 30000))",
    "insert into t select generate_series(1, 100)",
)
crash(pg)  # A clean stop would end the segment.
pg.start()
crash(pg)
rot(lambda block: block.count(b"long past ") > 800)
shutil.rmtree("data")
agent("rebuild", "pg", "data")
if not pg.control("start"):
    write_lost_blocks()
    if not pg.control("start"):
        verdict("of its WAL is missing" in (why := log_lines(pg, "FATAL", "PANIC")[-1]), why)
print(*log_lines(pg, "is lost"))
pg.do("insert into t select generate_series(101, 200)")
last = pg.do("select pg_walfile_name(pg_switch_wal() - 1)")
await_true(pg, f"select last_archived_wal >= '{last}' from pg_stat_archiver")
must("touch", "backup/recovery.signal")
await_true(backup.start(), "select not pg_is_in_recovery()")
rows = backup.ask("select count(*) from t")
verdict(
    rows == "200",
    f"the instance has {pg.ask('select count(*) from t')} rows, and a recovery from its archive ends well with {rows}",
)
