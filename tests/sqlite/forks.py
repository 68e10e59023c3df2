"""Forks with connections in every state. Usage: forks.py LIBRARY. It prints only on failure."""

import os
import sqlite3
import sys
import tempfile

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])


def connect():
    return sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=90)


def in_child(work):
    """Runs `work` in a child that exits as a program does, and gives its standard error."""
    with tempfile.TemporaryFile() as errors:
        pid = os.fork()
        if pid == 0:
            os.dup2(errors.fileno(), 2)
            work()
            sys.exit(0)
        status = os.waitpid(pid, 0)[1]
        errors.seek(0)
        said = errors.read().decode()
        assert status == 0, (status, said)
        return said


def refused(sql):
    try:
        db.execute(sql).fetchall()
    except sqlite3.OperationalError:
        return
    raise AssertionError(f"the child ran {sql}")


def add_row():
    own = connect()
    own.execute("INSERT INTO children VALUES (?)", [os.getpid()])
    own.close()


db = connect()
db.execute("CREATE TABLE children (pid)")
db.execute("CREATE TABLE notes (body)")
db.execute("INSERT INTO notes VALUES ('kept')")

# Idle, reading, and writing with pages spilt to the database.
spill = """WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200)
           INSERT INTO notes SELECT randomblob(4000) FROM n"""
db.execute("PRAGMA cache_size = 8")
for before, attempt in [
    ([], "SELECT * FROM notes"),
    (["BEGIN", "SELECT * FROM children"], "SELECT * FROM notes"),
    (["BEGIN IMMEDIATE"], "INSERT INTO notes VALUES ('child')"),
    (["BEGIN", spill], "COMMIT"),
]:
    for sql in before:
        db.execute(sql).fetchall()
    for leave in [lambda: None, db.close]:
        said = in_child(leave)
        assert said == "", (before, said)
    assert "forked this one" in in_child(lambda: refused(attempt)), before
    if before:
        db.execute("COMMIT")
assert db.execute("SELECT count(*) FROM notes").fetchall() == [(201,)]

# Children connect anew, beside the parent's idle connections and their threads.
idle = [connect() for _ in range(8)]
for _ in range(20):
    assert in_child(add_row) == ""
assert db.execute("SELECT count(DISTINCT pid) FROM children").fetchall() == [(20,)]
assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
