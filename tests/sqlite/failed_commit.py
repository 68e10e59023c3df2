"""A transaction loses its lock, and its commit fails in a full-text table. No later answer may be old.

The case is one of the functions below. With `spilt_` before its name the transaction has written to the database,
so the table fails with a handle open, which keeps SQLite from unlocking. That ends the connection, as does
a failure beside a cursor or in a `RELEASE` or a reset, or a `full` database.
Then every later statement must fail. In the other cases none may.
"""

import contextlib
import itertools
import sqlite3

from volumes import CASE, answer, connect, freeze_during, has_ended

CHANGE = "PRAGMA user_version = 2; CREATE TABLE later (a); UPDATE notes SET body = 'new'"
FRESH = {"PRAGMA user_version": [(2,)], "SELECT * FROM notes": [("new",)], "SELECT * FROM later": []}
LISTED = "SELECT 1 FROM sqlite_master WHERE name = 'later'"
HAS_SPILT = CASE.startswith("spilt_")
ENDS = HAS_SPILT or CASE.startswith(("beside", "released", "reset", "full"))


def assert_nothing_is_old() -> None:
    for sql, fresh in {**FRESH, LISTED: [(1,)]}.items():
        said = answer(db, sql)
        assert has_ended(said) if ENDS else said == fresh, f"the answer is old: {sql}: {said}"


def query() -> None:
    db.executescript("BEGIN; SELECT * FROM notes; INSERT INTO words VALUES ('b'); INSERT INTO words VALUES ('c')")
    if HAS_SPILT:
        db.execute("PRAGMA cache_size = 1")
        db.execute("INSERT INTO notes VALUES (?)", [bytes(300_000)])
    freeze_during(CHANGE)
    assert answer(db, "COMMIT") == ("query aborted" if ENDS else "disk I/O error")
    assert not db.in_transaction


def begin() -> None:
    query()
    assert answer(db, "BEGIN") == ("not authorized" if ENDS else [])


def released() -> None:
    """SQLite says that the transaction is still open, so a program would try again."""
    db.executescript("SAVEPOINT s; UPDATE notes SET body = 'mine'")
    freeze_during(CHANGE)
    for sql in ["RELEASE s", "RELEASE s", "COMMIT"]:
        assert has_ended(answer(db, sql)), f"{sql} has succeeded, and stored nothing"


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
    assert has_ended(answer(db, "SELECT 1"))


def reset_and_begin() -> None:
    reset()
    assert has_ended(answer(db, "BEGIN"))


def reset_and_new_table() -> None:
    reset()
    assert has_ended(answer(db, "SELECT * FROM later")), "the schema is old"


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
    assert answer(db, "SELECT * FROM notes") == [("new",)], "the rows are old"


def refused_and_tables() -> None:
    refused()
    assert answer(db, LISTED) == [(1,)], "the schema is old"


def refused_and_begin() -> None:
    refused()
    db.execute("BEGIN")
    assert answer(db, LISTED) == [(1,)], "the schema is old"


def refused_with_its_transaction() -> None:
    db.executescript("CREATE VIRTUAL TABLE boxes USING rtree (id, low, high); CREATE TABLE keys (key UNIQUE)")
    db.executescript("BEGIN; INSERT INTO words VALUES ('b'); INSERT INTO boxes VALUES (1, 1, 2)")
    assert "UNIQUE" in answer(db, "INSERT OR ROLLBACK INTO keys VALUES (1), (1)")
    freeze_during(CHANGE)
    assert [answer(db, sql) for sql in [LISTED, "SELECT * FROM boxes"]] == [[(1,)], []]


def refused_and_retried() -> None:
    """A statement that Python has kept and a new one must see one table."""
    kept = "INSERT INTO words (rowid, word) VALUES (?, 'b'), (?, 'b')"
    with contextlib.suppress(sqlite3.IntegrityError):
        db.execute(kept, [2, 1])
    db.execute("BEGIN")
    db.execute(kept, [2, 3])
    assert answer(db, "SELECT rowid FROM words WHERE words MATCH 'b'") == [(2,), (3,)]
    db.execute("ROLLBACK")
    freeze_during(CHANGE)


def refused_under_a_blob() -> None:
    with db.blobopen("notes", "body", 1, readonly=True) as blob:
        assert "constraint" in answer(db, "INSERT INTO words (rowid, word) VALUES (2, 'b'), (1, 'b')")
        assert blob.read() == b"old"
    freeze_during(CHANGE)


def fill_up() -> None:
    """No storage fails. The full-text table has no room for its commit, and the R*Tree has a handle open."""
    db.execute("CREATE VIRTUAL TABLE boxes USING rtree (id, low, high)")
    db.execute("BEGIN")
    db.execute("INSERT INTO words VALUES (?)", [" ".join(f"word{it * 7919}" for it in range(6000))])
    db.execute("INSERT INTO boxes VALUES (1, 1, 2)")
    db.execute("PRAGMA max_page_count = 1")
    assert answer(db, "COMMIT") == "database or disk is full"


def full() -> None:
    fill_up()
    freeze_during(CHANGE)
    assert has_ended(answer(db, LISTED)), "the schema is old"


def full_and_serialized() -> None:
    fill_up()
    # Otherwise Python's first call, which only asks for the size, would end the read transaction.
    db.execute("BEGIN")
    with contextlib.suppress(sqlite3.OperationalError):
        assert db.serialize().startswith(b"SQLite"), "the image has zeroed pages"
    freeze_during(CHANGE)


def interrupted() -> None:
    """Wherever a write to two tables is interrupted, the next query either takes a lock or fails."""
    db.executescript("""
        CREATE VIRTUAL TABLE boxes USING rtree (id, low, high); CREATE VIRTUAL TABLE more USING fts5 (word);
        CREATE VIEW both AS SELECT 1; CREATE TRIGGER adding INSTEAD OF INSERT ON both BEGIN
            INSERT INTO boxes VALUES (NULL, 1, 2); INSERT INTO more VALUES ('b'); INSERT INTO words VALUES ('b');
        END
    """)
    for step in itertools.count():
        other, steps = connect(), itertools.count()
        other.executescript("SELECT * FROM words, more, boxes")
        other.set_progress_handler(lambda step=step, steps=steps: next(steps) >= step, 1)
        said = answer(other, "INSERT INTO both VALUES (1)")
        other.set_progress_handler(None, 0)
        if next(steps) <= step:
            break
        # It holds the limit for as long as it has a lock.
        if other.getlimit(sqlite3.SQLITE_LIMIT_ATTACHED) == 0:
            assert has_ended(answer(other, LISTED)), f"after {said} at {step}, the schema can be old"
        else:
            assert answer(other, LISTED) == [], step
        other.close()
    other.close()
    assert step > 100
    db.execute("DELETE FROM words WHERE word = 'b'")
    freeze_during(CHANGE)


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


def unlimited() -> None:
    query()
    for sql in [LISTED, *FRESH]:
        db.setlimit(sqlite3.SQLITE_LIMIT_SQL_LENGTH, 1 << 20)
        assert has_ended(said := answer(db, sql)), f"the answer is old: {sql}: {said}"


def unhooked() -> None:
    query()
    for sql in [LISTED, "PRAGMA user_version", "SELECT * FROM notes"]:
        db.setlimit(sqlite3.SQLITE_LIMIT_SQL_LENGTH, 1 << 20)
        db.set_authorizer(None)
        db.set_progress_handler(None, 0)
        assert has_ended(said := answer(db, sql)), f"the answer is old: {sql}: {said}"


def backed_up() -> None:
    """Python tries a backup again for as long as its source is in a write, also on a file."""
    db.executescript("SAVEPOINT s; PRAGMA cache_size = 1; UPDATE notes SET body = zeroblob(300000)")
    freeze_during(CHANGE)
    assert answer(db, "ROLLBACK TO s") == "query aborted"
    db.rollback()
    for copy in [db.serialize, lambda: db.backup(sqlite3.connect(":memory:"))]:
        with contextlib.suppress(sqlite3.OperationalError):
            copy()
            raise AssertionError("an ended connection has been copied")


def reloaded() -> None:
    """The rollback drops the schema, which even the shortest statement must then load."""
    db.executescript("BEGIN; CREATE TABLE undone (a); PRAGMA cache_size = 1; UPDATE notes SET body = zeroblob(300000)")
    freeze_during(CHANGE)
    assert has_ended(answer(db, "SELECT length(a) FROM (SELECT hex(body) AS a FROM notes)"))
    db.rollback()
    assert has_ended(said := answer(db, "ANALYZE")), said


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
if ENDS:
    db.close()
    db = connect()
db.rollback()
assert {sql: answer(db, sql) for sql in FRESH} == FRESH
assert answer(db, "SELECT * FROM words") == [("a",)]
db.close()
