"""A cursor on a temporary table keeps a reader's lock from one statement to the next, and a writer overtakes it.

Usage: beside_a_cursor.py LIBRARY READ_ONLY_CLUSTER_FILE CASE. The case is one of the functions below.
"""

import sqlite3
import sys

library, cluster, case = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(library)
writer = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=60)
db = sqlite3.connect(f"file:db?vfs=onecopy&cluster={cluster}", uri=True, isolation_level=None, timeout=60)


def refuse(read):
    try:
        answer = read()
    except sqlite3.OperationalError:
        return
    raise AssertionError(f"the answer is old: {answer}")


def refuse_query(sql):
    refuse(lambda: db.execute(sql).fetchall())


def read_blob():
    with db.blobopen("notes", "body", 1, readonly=True) as handle:
        return handle.read()


def query():
    for sql in ["PRAGMA user_version", "SELECT * FROM notes", "SELECT name FROM sqlite_master"] * 2:
        refuse_query(sql)
    assert db.execute("SELECT count(*) FROM jobs").fetchall() == [(3,)]


def blob():
    refuse(read_blob)


def begin():
    db.execute("BEGIN")
    refuse_query("PRAGMA user_version")
    refuse_query("SELECT * FROM notes")
    db.rollback()


def own_handler():
    db.set_progress_handler(lambda: 0, 1000)
    refuse_query("SELECT * FROM notes")
    refuse_query("PRAGMA user_version")


def backup():
    def read_copy():
        copy = sqlite3.connect(":memory:")
        db.backup(copy)
        return copy.execute("SELECT * FROM notes").fetchall()

    refuse(read_copy)


writer.executescript("DROP TABLE accounts; DROP TABLE transfers; VACUUM; CREATE TABLE notes AS SELECT 'old' AS body")
db.executescript("PRAGMA mmap_size = 0; CREATE TEMP TABLE jobs AS VALUES (1), (2), (3)")
jobs = db.execute("SELECT * FROM jobs")
assert read_blob() == b"old"
assert db.execute("SELECT * FROM notes").fetchall() == [("old",)]
writer.executescript("PRAGMA user_version = 2; UPDATE notes SET body = 'new'; CREATE TABLE later (a)")
{it.__name__: it for it in [query, blob, begin, own_handler, backup]}[case]()
assert jobs.fetchall() == [(1,), (2,), (3,)]
assert db.execute("SELECT * FROM notes").fetchall() == [("new",)]
db.close()
writer.close()
