"""One process keeps 32 read transactions open. Another tries to update every row of a database that is 85% full. Its COMMIT is
refused, as the readers have their locks, and it rolls back. Its journal needed the ring's room, which leaves earlier positions behind.
A second later the readers freeze, and one row is changed. Those whose entries another has renewed still know the old position.
Must hold: each reader keeps its snapshot.
Usage: SCRIPT BINARY [control]. With `control` there are 6 readers, which renew their own entries."""

from sqlite_rig import *

ROWS = 1750
cluster()
create("db", f"create table t (n, pad); insert into t select 0, zeroblob(4000) from generate_series(1, {ROWS})", size="16MiB")
readers = [connect("db") for _ in range(6 if CONTROL else 32)]
for reader in readers:
    reader.execute("begin")
    reader.execute("select n from t limit 1").fetchall()
writer = connect("db", timeout=0)
writer.execute("pragma cache_spill = off")
writer.execute("begin")
writer.execute("update t set n = 1, pad = randomblob(4000)")
if "locked" not in answer(writer, "commit"):
    sys.exit("set-up failed: the commit was not refused")
writer.execute("rollback")
time.sleep(1)
freeze_during("db", "update t set n = 2 where rowid = 1000")
wrong = [it for it in (answer(reader, "select sum(n) from t") for reader in readers) if it != [(0,)]]
for connection in (*readers, writer):
    connection.close()
print(f"{len(wrong)} of {len(readers)} readers lost their snapshot: {wrong[:1]}")
sys.exit(bool(wrong))
