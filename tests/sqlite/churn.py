"""Readers with no lock check each snapshot, while writers commit, roll back, vacuum and die. CASE is the page size."""

import os
import random
import signal
import sqlite3
import time
from collections.abc import Callable

from volumes import CASE, READ_ONLY, answer, connect

DIGEST = "SELECT count(*) || ' ' || total(id * unicode(substr(body, -1)) + length(body)) FROM items"
ADD = """WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < ?)
         INSERT INTO items (body) SELECT hex(randomblob(abs(random() % 1500) + 1)) FROM n"""


def change(db: sqlite3.Connection) -> None:
    db.execute("BEGIN IMMEDIATE")
    db.execute("DELETE FROM items WHERE random() % ? = 0", [random.choice([2, 5, 500])])
    db.execute(ADD, [random.choice([1, 30, 1500])])
    db.execute(f"UPDATE digest SET value = ({DIGEST})")


def write_and_die() -> None:
    db = connect()
    db.execute("PRAGMA cache_size = -256")
    db.execute("PRAGMA secure_delete = OFF").fetchall()
    for _ in range(10):
        change(db)
        db.execute(random.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
        if random.random() < 0.1:
            db.execute("VACUUM")
    change(db)
    db.execute("UPDATE items SET body = body || 'dead'")
    os.kill(os.getpid(), signal.SIGKILL)


def read() -> None:
    db, seen = connect(READ_ONLY), set()
    while not os.path.exists("done"):
        db.execute("BEGIN")
        expected = db.execute("SELECT value FROM digest").fetchall()
        time.sleep(random.choice([0, 0.02, 0.2]))
        assert answer(db, DIGEST) == expected
        assert answer(db, "PRAGMA integrity_check") == [("ok",)]
        db.execute("COMMIT")
        seen.update(expected)
    assert len(seen) > 1


def start(work: Callable[[], None]) -> int:
    if pid := os.fork():
        return pid
    work()
    os._exit(0)


db = connect()
db.executescript(f"""
    DROP TABLE accounts; PRAGMA page_size = {CASE}; VACUUM;
    CREATE TABLE items (id INTEGER PRIMARY KEY, body); CREATE TABLE digest AS SELECT ({DIGEST}) AS value
""")
assert answer(db, "PRAGMA page_size") == [(int(CASE),)]
readers = [start(read) for _ in range(2)]
endings = [os.waitpid(start(write_and_die), 0)[1] for _ in range(3)]
open("done", "w").close()
assert [os.waitpid(it, 0)[1] for it in readers] == [0, 0]
assert endings == [signal.SIGKILL] * 3
assert answer(db, DIGEST) == answer(db, "SELECT value FROM digest")
