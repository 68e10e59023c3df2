"""A snapshot must show no row of a write that is under way, though that write is too large for the ring.

There is no fault. One UPDATE of a 7 MiB table on a 16 MiB volume calls a function of the program's, which is slow at one
row and fails at the last, so nothing is ever committed. Read-only processes begin as the writer sends a batch, and read after it.
They may get an I/O error, but no changed row. In the control the volume has 1 GiB.
"""

from slow_sync import delay, form_slowable
from sqlite_rig import *

ROWS, READERS = 860, 6
READER = f"""
import sqlite3, sys, time
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension({LIB!r})
while input():
    db = sqlite3.connect("file:app?vfs=onecopy&cluster=reader.toml", uri=True)
    db.execute("SELECT * FROM t LIMIT 0").fetchall()
    print("ready")
    time.sleep(float(input()))
    try:
        try:
            db.executescript("BEGIN; SELECT * FROM t LIMIT 1")
        finally:
            input()
        print(db.execute("SELECT sum(changed) FROM t").fetchone()[0])
    except sqlite3.Error as error:
        print(error)
"""

form_slowable(3)
fill = f"CREATE TABLE t (changed, padding); INSERT INTO t SELECT 0, zeroblob(7000) FROM generate_series(1, {ROWS})"
create("app", fill, "1GiB" if CONTROL else "16MiB")
issued = json.loads(
    oc("credential", "issue", "node", "reader", "--volumes", "app", "--read-only", "--json", check=True).stdout
)
open("reader.toml", "w").write(f'credential = "{os.path.abspath(issued["file"])}"\n' + open("cluster.toml").read())
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
readers = [spawn("reader", sys.executable, "-uc", READER, **pipes) for _ in range(READERS)]
writer = connect("app")
writer.execute("PRAGMA cache_size = 10")


def slow_syncs_by(milliseconds):
    for k in range(3):
        delay(f"server-{k}", milliseconds)


def update_in_vain(at_row):
    def one(row):
        at_row(row)
        return 1 // (row < ROWS)

    writer.create_function("one", 1, one)
    assert "exception" in answer(writer, "UPDATE t SET changed = one(rowid)")


def trial(batch_row):
    seen = []

    def at_row(row):
        if row == batch_row:
            slow_syncs_by(20)
            for k, reader in enumerate(readers):
                print(0.05 * k, file=reader.stdin)
        elif row == batch_row + 1:
            slow_syncs_by(0)
            for reader in readers:
                print("sent", file=reader.stdin)
            seen.extend(it.stdout.readline().strip() for it in readers)

    for reader in readers:
        print("open", file=reader.stdin)
    assert all(it.stdout.readline() == "ready\n" for it in readers)
    update_in_vain(at_row)
    print(f"changed rows that were seen from row {batch_row}: {seen}")
    return sum(it.isdigit() and it != "0" for it in seen)


# A rehearsal shows after which rows the writer sends a batch.
times = {}
update_in_vain(lambda row: times.update({row: time.monotonic()}))
gaps = {row: times[row + 1] - times[row] for row in range(780, ROWS - 1)}
wrong = sum(map(trial, sorted(gaps, key=gaps.get)[-3:]))
assert answer(writer, "SELECT sum(changed) FROM t") == [(0,)]
finish(wrong, 3 * READERS)
