"""A transaction loses its lock, and its commit fails in a full-text table. No later answer may be old.

The case is one of the functions below. With `spilt_` before its name the transaction has written to the database,
so the table fails with a handle open, which keeps SQLite from unlocking. A `refused` statement leaves one open
too, before the lock is lost. Only in those cases, and beside a cursor, may later statements fail.
"""

import contextlib
import sqlite3

from volumes import CASE, answer, connect, freeze_during

CHANGE = "PRAGMA user_version = 2; CREATE TABLE later (a); UPDATE notes SET body = 'new'"
FRESH = {"PRAGMA user_version": [(2,)], "SELECT * FROM notes": [("new",)], "SELECT * FROM later": []}
HAS_SPILT = CASE.startswith("spilt_")
MAY_FAIL = HAS_SPILT or CASE.startswith(("refused", "beside"))


def has_ended(said) -> bool:
    return "too big" in said or "too large" in said or said == "interrupted"


def assert_nothing_is_old() -> None:
    for sql, fresh in FRESH.items():
        said = answer(db, sql)
        is_refused = said == "disk I/O error" or has_ended(said)
        assert said == fresh or MAY_FAIL and is_refused, f"the answer is old: {sql}: {said}"


def query() -> None:
    db.executescript("BEGIN; SELECT * FROM notes; INSERT INTO words VALUES ('b'); INSERT INTO words VALUES ('c')")
    if HAS_SPILT:
        db.execute("PRAGMA cache_size = 1")
        db.execute("INSERT INTO notes VALUES (?)", [bytes(300_000)])
    freeze_during(CHANGE)
    assert answer(db, "COMMIT") in ("disk I/O error", "query aborted")
    assert not db.in_transaction


def begin() -> None:
    query()
    assert answer(db, "BEGIN") == [] or MAY_FAIL


def traced() -> None:
    db.set_trace_callback(lambda _: None)
    db.set_progress_handler(lambda: 0, 1000)
    query()


def ignored() -> None:
    db.set_authorizer(lambda action, *_: sqlite3.SQLITE_IGNORE if action == sqlite3.SQLITE_PRAGMA else 0)
    query()
    db.set_authorizer(None)


def reset() -> None:
    cursor = db.execute("INSERT INTO words VALUES ('b'), ('c') RETURNING 1")
    freeze_during(CHANGE)
    cursor.close()


def reset_and_ping() -> None:
    reset()
    assert answer(db, "SELECT 1") == [(1,)]


def reset_and_begin() -> None:
    reset()
    db.execute("BEGIN")


def reset_and_new_table() -> None:
    reset()
    assert answer(db, "SELECT * FROM later") == [], "the schema is old"


def new_table() -> None:
    query()
    assert has_ended(answer(db, "SELECT * FROM later")), "the schema is old"


def break_a_constraint() -> None:
    db.executescript("""
        CREATE TABLE IF NOT EXISTS names (name UNIQUE);
        CREATE TRIGGER IF NOT EXISTS indexing AFTER INSERT ON names BEGIN INSERT INTO words VALUES (new.name); END
    """)
    with contextlib.suppress(sqlite3.IntegrityError):
        db.execute("INSERT INTO names SELECT body FROM notes UNION ALL SELECT body FROM notes")


def refused() -> None:
    break_a_constraint()
    db.execute("PRAGMA user_version").fetchall()
    break_a_constraint()
    freeze_during(CHANGE)


def refused_rows_first() -> None:
    refused()
    assert answer(db, "SELECT * FROM notes") in ("disk I/O error", [("new",)]), "the rows are old"


def refused_and_tables() -> None:
    refused()
    assert answer(db, "SELECT 1 FROM sqlite_master WHERE name = 'later'") != [], "the schema is old"


def refused_and_not_frozen() -> None:
    for sql, rows in {"PRAGMA user_version": [(1,)], "SELECT * FROM notes": [("old",)]}.items():
        break_a_constraint()
        assert answer(db, sql) == rows
    freeze_during(CHANGE)


def beside_a_cursor() -> None:
    cursor = db.execute("SELECT value FROM json_each('[1, 2, 3]')")
    query()
    assert all(has_ended(answer(db, sql)) for sql in FRESH)
    cursor.close()


def advised() -> None:
    query()
    assert all(has_ended(answer(db, sql)) for sql in FRESH)


db = connect()
# Private pages could give old rows. But the table fails early only if it must read a page.
if not HAS_SPILT:
    db.executescript("PRAGMA mmap_size = 0")
db.executescript("""
    PRAGMA user_version = 1; CREATE TABLE notes AS SELECT 'old' AS body;
    CREATE VIRTUAL TABLE words USING fts5 (word); INSERT INTO words VALUES ('a')
""")
# Python keeps it prepared.
assert answer(db, "PRAGMA user_version") == [(1,)]
globals()[CASE.removeprefix("spilt_")]()
assert_nothing_is_old()
if MAY_FAIL:
    db.close()
    db = connect()
db.rollback()
assert {sql: answer(db, sql) for sql in FRESH} == FRESH
assert answer(db, "SELECT * FROM words") == [("a",)]
db.close()
