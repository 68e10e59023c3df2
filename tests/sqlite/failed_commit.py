"""A transaction loses its lock, and its commit fails in a full-text table, which keeps SQLite from unlocking.

No later answer may be old. The case is one of the functions below.
"""

from volumes import CASE, answer, connect, freeze_during

CHANGE = "PRAGMA user_version = 2; CREATE TABLE later (a); UPDATE notes SET body = 'new'"
FRESH = {"PRAGMA user_version": [(2,)], "SELECT * FROM later": [], "SELECT * FROM notes": [("new",)]}


def assert_nothing_is_old() -> None:
    for sql, fresh in FRESH.items():
        said = answer(db, sql)
        assert said == fresh or isinstance(said, str), f"the answer is old: {sql}"


def query() -> None:
    db.executescript("BEGIN; SELECT * FROM notes; INSERT INTO words VALUES ('b'); INSERT INTO words VALUES ('c')")
    freeze_during(CHANGE)
    assert answer(db, "COMMIT") == "disk I/O error"
    assert not db.in_transaction


def begin() -> None:
    query()
    db.execute("BEGIN")


def traced() -> None:
    db.set_trace_callback(lambda _: None)
    db.set_progress_handler(lambda: 0, 1000)
    query()


def reset() -> None:
    cursor = db.execute("INSERT INTO words VALUES ('b'), ('c') RETURNING 1")
    freeze_during(CHANGE)
    cursor.close()
    assert answer(db, "SELECT 1") == [(1,)]


def reset_and_begin() -> None:
    reset()
    db.execute("BEGIN")


def beside_a_cursor() -> None:
    cursor = db.execute("SELECT value FROM json_each('[1, 2, 3]')")
    query()
    assert_nothing_is_old()
    db.execute("BEGIN")
    assert_nothing_is_old()
    cursor.close()


def advised() -> None:
    query()
    assert "BEGIN; ROLLBACK" in answer(db, "PRAGMA user_version")
    db.executescript("BEGIN; ROLLBACK")
    assert {sql: answer(db, sql) for sql in FRESH} == FRESH


db = connect()
db.executescript("""
    PRAGMA mmap_size = 0; PRAGMA user_version = 1; CREATE TABLE notes AS SELECT 'old' AS body;
    CREATE VIRTUAL TABLE words USING fts5 (word); INSERT INTO words VALUES ('a')
""")
# Python keeps it prepared.
assert answer(db, "PRAGMA user_version") == [(1,)]
globals()[CASE]()
assert_nothing_is_old()
db.rollback()
assert {sql: answer(db, sql) for sql in FRESH} == FRESH
assert answer(db, "SELECT * FROM words") == [("a",)]
db.close()
