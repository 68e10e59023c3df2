"""A report has a cursor open. A large update waits for it, so it has changed nothing in the database, and is killed.

Must hold: other readers go on once the dead writer's lock is broken, as they do on a file. And if the report is then paused,
it keeps its snapshot. With `control` the update is a small one."""

from sqlite_rig import *

ROWS = 8000
TABLE = f"CREATE TABLE accounts AS SELECT 0 AS n, randomblob(1000) FROM generate_series(1, {ROWS})"
UPDATE = "UPDATE accounts SET n = 1" + (" WHERE rowid < 100" if CONTROL else "")
COUNT = "SELECT count(*) FROM accounts"


def report_beside_a_dead_writer(db, command):
    report = db.execute("SELECT n FROM accounts")
    writer = spawn("writer", *command)
    time.sleep(3)
    assert writer.poll() is None, "set-up failed: " + last_words("writer")
    kill(writer)
    return report


SCRIPT = f"PRAGMA cache_size = -64000; {UPDATE}"
subprocess.run(["sqlite3", "file.db", TABLE], check=True)
on_file = report_beside_a_dead_writer(sqlite3.connect("file.db"), ["sqlite3", "file.db", ".timeout 20000", SCRIPT])
print("on a file, another reader gets", answer(sqlite3.connect("file.db"), COUNT))

cluster()
create("app", TABLE)
report = report_beside_a_dead_writer(connect("app"), shell("app", SCRIPT))
counted = answer(connect("app", timeout=5), COUNT)
print("on the volume, another reader gets", counted)
freeze_during("app", "UPDATE accounts SET n = 2 WHERE rowid = 1")
try:
    rows = len(report.fetchall())
except sqlite3.Error as error:
    rows = error
print("after a pause, the report gets", rows)
finish((counted != [(ROWS,)]) + (rows != ROWS), 2)
