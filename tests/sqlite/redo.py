"""A lone writer commits in a loop, and is killed or frozen at random moments. CASE is the page size.

Each commit counts itself in two tables. Every reader must find them equal, and no lower than the writer had been told.
"""

import multiprocessing
import os
import random
import signal
import sqlite3
import time

from volumes import CASE, READ_ONLY, WRITABLE, answer, connect, has_ended

COUNTS = "SELECT (SELECT n FROM counter), (SELECT sum(n) FROM items)"
ITEMS = 300
# The count after the last commit that was confirmed, and how many attempts have ended.
told, attempts = (multiprocessing.RawValue("q") for _ in range(2))


def commit(db: sqlite3.Connection) -> int:
    db.execute("BEGIN IMMEDIATE")
    [(count,)] = db.execute("SELECT n + 1 FROM counter").fetchall()
    db.execute("UPDATE counter SET n = ?", [count])
    # Some are too large to do without a journal.
    size = random.choice([10] * 20 + [3000] * 10 + [700_000])
    db.execute("UPDATE items SET n = n + 1, body = zeroblob(?) WHERE id = ?", [size, random.randint(1, ITEMS)])
    db.execute("UPDATE items SET body = NULL WHERE id = ? AND length(body) > 3000", [random.randint(1, ITEMS)])
    if random.random() < 0.05:
        db.execute("ROLLBACK")
        return count - 1
    db.execute("COMMIT")
    return count


def check(db: sqlite3.Connection) -> int:
    least = told.value
    db.execute("BEGIN")
    [(count,)] = db.execute("SELECT n FROM counter").fetchall()
    time.sleep(random.choice([0, 0, 0.01]))
    assert (found := db.execute(COUNTS).fetchall()) == [(count, count)] and count >= least, (found, count, least)
    db.execute("COMMIT")
    return count


def write() -> None:
    db = connect()
    while True:
        try:
            told.value = commit(db) if random.random() < 0.9 else check(db)
        except sqlite3.DatabaseError as error:
            assert has_ended(str(error)), error
            db.close()
            db = connect()
        attempts.value += 1


def read() -> None:
    db = connect(READ_ONLY)
    while True:
        check(db)


def await_attempts(count: int) -> None:
    goal = attempts.value + count
    while attempts.value < goal:
        assert writer.is_alive(), writer.exitcode
        time.sleep(0.001)


def start(work) -> multiprocessing.Process:
    process = multiprocessing.get_context("fork").Process(target=work, daemon=True)
    process.start()
    return process


def check_anew() -> None:
    db = connect(WRITABLE)
    # Only the attempt that was under way may have committed untold.
    assert check(db) <= told.value + 1
    assert answer(db, "PRAGMA integrity_check") == [("ok",)]
    db.executescript("BEGIN; UPDATE counter SET n = n + 1; UPDATE items SET n = n + 1 WHERE id = 1; COMMIT")
    db.close()


setup = connect()
setup.executescript(f"""
    DROP TABLE accounts; PRAGMA page_size = {CASE}; VACUUM;
    CREATE TABLE counter AS SELECT 0 AS n; CREATE TABLE items (id INTEGER PRIMARY KEY, n, body);
    WITH up (id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM up LIMIT {ITEMS}) INSERT INTO items SELECT id, 0, zeroblob(900) FROM up
""")
setup.close()
reader, writer = start(read), start(write)
for fault in [signal.SIGSTOP, signal.SIGKILL] * 3:
    # After so long by itself, it keeps its lock between commits.
    await_attempts(1)
    time.sleep(1 + random.random() / 10)
    await_attempts(5)
    os.kill(writer.pid, fault)
    check_anew()
    if fault == signal.SIGSTOP:
        os.kill(writer.pid, signal.SIGCONT)
    else:
        writer = start(write)
    await_attempts(5)
    assert reader.is_alive()
writer.kill()
check_anew()
assert reader.is_alive()
