"""A standby's volume has a torn record in the place of a whole one, as 0.4.0 left it if the standby came from a crash image. The script
tears it itself. The standby was promoted, confirmed a commit, and crashed before its first checkpoint had ended.
Must hold: rebuilt, it has that commit, or is refused until it gets the segment from its last directory.
Usage: SCRIPT BINARY PG_PREFIX [control]. In the control the record stays whole."""

from pg_replicas import *

EXTENT, WAL_FORK, PIECE = 128, struct.pack("<II", 0, 1), struct.Struct("<16xQ4xI")


def log_blocks():
    for group in range(3):
        entries = node.read(group * 512 * EXTENT)
        for extent in (group * 512 + it for it in range(1, 512) if entries[16 * it :].startswith(WAL_FORK)):
            yield from range(extent * EXTENT, (extent + 1) * EXTENT)


def tear(lsn):
    for block in log_blocks():
        start, length = PIECE.unpack_from(data := bytearray(node.read(block)))
        if start <= lsn < start + length:
            struct.pack_into("<I", data, PIECE.size + lsn - start, 4000)
            return node.write(block, bytes(data))


small_cluster()
must("initdb", "-N", "--auth=trust", "--wal-segsize=1", "primary")
primary = Postgres("primary", 5501, fresh=False, settings="autovacuum = off\ncheckpoint_timeout = 1d").start()
standby = copy_of(primary, "standby", 5502, "-R").start()
primary.do("select pg_switch_wal()")
emit = "select pg_current_wal_insert_lsn() - '0/0', pg_walfile_name(pg_logical_emit_message(true, '', ''))"
lsn, segment = primary.do(emit).split("|")
catch_up(standby, primary)
crash(standby), standby.start()
# The checkpoint after the promotion takes its time over these pages.
primary.do("select pg_switch_wal()", "create table t as select generate_series(1, 1000) n")
catch_up(standby, primary)
crash(primary)
standby.control("promote")
standby.do("insert into t values (0)")
must("cp", f"standby/pg_wal/{segment}", segment)
lose_host(standby)

eventually(lambda: oc("volume", "detach", "standby", "--take-over").returncode == 0)
node = Node("standby")
assert CONTROL or tear(int(lsn)), "set-up failed: the volume lacks the record"
if not standby.control("start"):
    print(log_lines(standby, "WAL breaks off")[-1])
    must("cp", segment, "standby/pg_wal")
    standby.control("start")
verdict((rows := standby.ask("select count(*) from t")) == "1001", f"of 1001 confirmed rows: {rows}")
