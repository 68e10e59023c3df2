"""With a cursor open, a transaction sets `user_version`, fills and empties a scratch table, changes a balance, and searches another table.
Its process is paused while another commits, so it loses its lock. It then rolls back, and reads both values.
The scratch table has several sizes, so that in some the search causes the transaction's first spill, of a page that was freed.

Must hold: after ROLLBACK a query fails, or gives a value that was committed. It never gives one that was rolled back.
With `control` the process is not paused."""

from sqlite_rig import *

import itertools
import shlex

SCHEMA = """CREATE TABLE accounts AS SELECT 100 AS balance; CREATE TABLE scratch (a); CREATE TABLE notes (a);
    CREATE TABLE bulk AS SELECT zeroblob(4000) AS a FROM generate_series(1, 20); CREATE TABLE jobs (a); INSERT INTO jobs VALUES (1), (2), (3)"""

cluster()
trials = {}
for mode, mmap_size, pages in itertools.product(["delete", "truncate", "persist"], [65536, 0], range(12, 17)):
    volume = f"{mode}-{mmap_size}-{pages}"
    create(volume, SCHEMA)
    db = connect(volume)
    db.executescript(
        f"PRAGMA journal_mode = {mode}; PRAGMA mmap_size = {mmap_size}; PRAGMA cache_size = 20; PRAGMA secure_delete = OFF"
    )
    trials[volume] = db, db.execute("SELECT * FROM jobs")
    db.execute("BEGIN")
    db.execute("PRAGMA user_version = 999")
    db.executemany("INSERT INTO scratch VALUES (?)", [(b"x" * 7000,)] * pages)
    db.execute("DELETE FROM scratch")
    db.execute("UPDATE accounts SET balance = 999")
    db.execute("DELETE FROM bulk WHERE a = 1")

if not CONTROL:
    commits = " ".join(shlex.join(shell(volume, "INSERT INTO notes VALUES (1)")) + " &" for volume in trials)
    subprocess.run(f"kill -STOP {PID}; {commits} wait; kill -CONT {PID}", shell=True, check=True)

wrong = 0
for volume, (db, jobs) in trials.items():
    rollback = answer(db, "ROLLBACK") or "ok"
    version, balance = answer(db, "PRAGMA user_version"), answer(db, "SELECT balance FROM accounts")
    if [(999,)] in (version, balance):
        print(f"{volume}: ROLLBACK: {rollback}. user_version: {version}. The balance: {balance}")
        wrong += 1
    jobs.close()
    db.close()
print(f"{wrong} of {len(trials)} connections gave a value that was rolled back")
sys.exit(1 if wrong else 0)
