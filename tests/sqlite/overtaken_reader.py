"""A writer overtakes a reader that has a database in memory attached.

Usage: overtaken_reader.py LIBRARY READ_ONLY_CLUSTER_FILE CASE. The case is one of the functions below.
"""

import sqlite3
import sys

library, cluster, case = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(library)
writer = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=60)
db = sqlite3.connect(f"file:db?vfs=onecopy&cluster={cluster}", uri=True, isolation_level=None, timeout=60)


def overtake():
    writer.execute("INSERT INTO transfers VALUES (NULL)")


def begin(setup):
    db.executescript(f"{setup}; BEGIN; SELECT count(*) FROM transfers")


def succeeds(sql):
    try:
        db.execute(sql).fetchall()
    except sqlite3.OperationalError:
        return False
    return True


def count(rows):
    return db.execute(f"SELECT count(*) FROM {rows}").fetchone()[0]


def trigger():
    begin("""
        CREATE TEMP TABLE t (x); CREATE TEMP TABLE log (x);
        CREATE TEMP TRIGGER logs AFTER INSERT ON t BEGIN INSERT INTO log VALUES (new.x); END
    """)
    has_succeeded = succeeds("INSERT INTO t VALUES (overtake())")
    db.commit()
    assert count("t") == count("log") == has_succeeded


def commit():
    for module in ["fts5", "fts4"]:
        for ending in ["COMMIT", "SAVEPOINT s; COMMIT"]:
            begin(f"DROP TABLE IF EXISTS words; CREATE VIRTUAL TABLE temp.words USING {module} (word)")
            db.execute("INSERT INTO words VALUES ('a')")
            overtake()
            for statement in ending.split(";"):
                db.execute(statement)
            assert count("words WHERE word MATCH 'a'") == 1


def spilt():
    begin("""
        ATTACH 'file:local.db?vfs=unix' AS local; PRAGMA local.journal_mode = OFF; PRAGMA local.cache_size = 8;
        CREATE TABLE local.t (x); CREATE INDEX local.by_x ON t (x);
        WITH n (i) AS (VALUES (1) UNION SELECT i + 1 FROM n WHERE i < 500) INSERT INTO t SELECT randomblob(900) FROM n;
        CREATE VIRTUAL TABLE memory.words USING fts5 (word); INSERT INTO words VALUES ('a')
    """)
    db.execute("INSERT INTO t SELECT randomblob(900) FROM t")
    overtake()
    has_succeeded = succeeds("INSERT INTO t SELECT word FROM words")
    db.commit()
    assert db.execute("PRAGMA local.integrity_check").fetchall() == [("ok",)]
    assert count("t") == (1001 if has_succeeded else 500)


def query():
    begin("CREATE TABLE memory.t (x)")
    overtake()
    assert not succeeds("SELECT * FROM t")


db.create_function("overtake", 0, overtake)
db.execute("ATTACH ':memory:' AS memory")
{"trigger": trigger, "commit": commit, "spilt": spilt, "query": query}[case]()
db.close()
writer.close()
