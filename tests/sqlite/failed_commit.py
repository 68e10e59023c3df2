"""A transaction loses its lock, and its commit fails in a full-text table. No later answer may be old.

Usage: failed_commit.py LIBRARY READ_ONLY_CLUSTER_FILE CASE. The case is one of the functions below.
"""

import os
import sqlite3
import subprocess
import sys

library, _, case = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(library)
db = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=60)


def lose_the_lock():
    writer = ["sqlite3", ":memory:", f".load {library}", ".open file:db?vfs=onecopy", ".timeout 60000"]
    freeze = f'kill -STOP {os.getpid()}; "$@"; status=$?; kill -CONT {os.getpid()}; exit $status'
    subprocess.run(["sh", "-c", freeze, "sh", *writer, "PRAGMA user_version = 2; CREATE TABLE later (a)"], check=True)


def answer(sql):
    try:
        return db.execute(sql).fetchall()
    except sqlite3.OperationalError as error:
        return str(error)


def fail_to_commit():
    db.executescript("BEGIN; INSERT INTO words VALUES ('b'); INSERT INTO words VALUES ('c')")
    lose_the_lock()
    assert answer("COMMIT") == "disk I/O error"
    assert not db.in_transaction


def query():
    fail_to_commit()


def begin():
    fail_to_commit()
    db.execute("BEGIN")


def traced():
    db.set_trace_callback(lambda _: None)
    fail_to_commit()


def ignored():
    db.executescript("BEGIN; INSERT INTO words VALUES ('b'); INSERT INTO words VALUES ('c')")
    lose_the_lock()
    db.set_authorizer(lambda action, *_: sqlite3.SQLITE_IGNORE if action == sqlite3.SQLITE_PRAGMA else 0)
    assert answer("COMMIT") == "disk I/O error"
    db.set_authorizer(lambda *_: 0)
    assert answer("PRAGMA user_version") != [(1,)], "the answer is old"


def fail_in_a_reset():
    cursor = db.execute("INSERT INTO words VALUES ('b'), ('c') RETURNING 1")
    lose_the_lock()
    cursor.close()


def reset():
    fail_in_a_reset()
    assert answer("PRAGMA user_version") != [(1,)], "the answer is old"


def reset_and_ping():
    fail_in_a_reset()
    answer("SELECT 1")  # The first statement may be interrupted.
    assert answer("SELECT 1") == [(1,)]


def reset_and_new_table():
    fail_in_a_reset()
    assert answer("SELECT * FROM later") == [], "the schema is old"


def beside_a_cursor():
    cursor = db.execute("SELECT value FROM json_each('[1, 2, 3]')")
    fail_to_commit()
    assert answer("PRAGMA user_version") != [(1,)], "the answer is old"
    db.execute("BEGIN")
    assert answer("PRAGMA user_version") != [(1,)], "the answer is old"
    cursor.close()
    db.rollback()


def reset_and_begin():
    fail_in_a_reset()
    answer("BEGIN")


db.executescript(
    "PRAGMA user_version = 1; CREATE VIRTUAL TABLE words USING fts5 (word); INSERT INTO words VALUES ('a')"
)
cases = [query, begin, traced, ignored, reset, reset_and_ping, reset_and_new_table, reset_and_begin, beside_a_cursor]
{it.__name__: it for it in cases}[case]()
version = answer("PRAGMA user_version")
assert version != [(1,)], "the answer is old"
assert version == [(2,)], version
assert answer("SELECT * FROM words") == [("a",)]
db.close()
