"""What may share a connection with a volume. The case is one of the functions below."""

import itertools

from volumes import CASE, READ_ONLY, answer, connect

REFUSED = "unable to open database file"
URIS = [
    ":memory:",
    "file:local?mode=memory&cache=shared&vfs=unix",
    "file:/local?vfs=memdb",
    "file:shared.db?vfs=unix&cache=shared",
    "file:plain.db?vfs=unix",
    "file:wal.db?vfs=unix",
    "file:unlocked.db?vfs=unix&nolock=1",
    "file:dotted.db?vfs=unix-dotfile",
]


def connections():
    connect("file:wal.db").execute("PRAGMA journal_mode = WAL").fetchall()
    for uri, has_handlers in itertools.product(URIS, [False, True]):
        db = connect()
        if has_handlers:
            db.set_trace_callback(lambda _: None)
            db.set_progress_handler(lambda: 0, 1000)
            db.set_authorizer(lambda *_: 0)
        assert answer(db, "SELECT count(*) FROM transfers") == [(0,)]
        yield db, uri
        assert answer(db, "SELECT count(*) FROM transfers") == [(0,)]
        db.close()


def attached_first() -> None:
    for db, uri in connections():
        db.executescript(f"ATTACH '{uri}' AS vacuum_log; CREATE TABLE IF NOT EXISTS vacuum_log.t (x)")
        for sql in [
            "SELECT * FROM transfers",
            "PRAGMA user_version",
            "INSERT INTO transfers VALUES (1)",
            "INSERT INTO vacuum_log.t SELECT id FROM accounts",
            "BEGIN IMMEDIATE",
        ]:
            assert answer(db, sql) == REFUSED, (uri, sql)
        assert answer(db, "SELECT * FROM t") == []
        db.execute("DETACH vacuum_log")
        # Only the temporary file that a stopped VACUUM leaves under this name is allowed.
        db.execute(f"ATTACH '{uri}' AS vacuum_db")
        assert answer(db, "SELECT * FROM transfers") == REFUSED, uri
        db.execute("DETACH vacuum_db")


def locked_first() -> None:
    for db, uri in connections():
        attach = f"ATTACH '{uri}' AS local"
        cursor = db.execute("SELECT id FROM accounts")
        assert "too many attached" in answer(db, attach), uri
        cursor.close()
        db.executescript("BEGIN; SELECT * FROM transfers")
        assert "too many attached" in answer(db, attach), uri
        db.commit()
        db.executescript(f"{attach}; DETACH local")


def temporary() -> None:
    """A writer overtakes a reader at each row that it copies."""
    writer, db = connect(), connect(READ_ONLY)
    db.create_function("overtake", 0, lambda: writer.execute("UPDATE accounts SET balance = balance + 1").rowcount)
    db.executescript("""
        CREATE TEMP TABLE t (x); CREATE VIRTUAL TABLE temp.words USING fts5 (word);
        CREATE TEMP TRIGGER logs AFTER INSERT ON t BEGIN INSERT INTO words VALUES (new.x); END;
        BEGIN; INSERT INTO t SELECT balance FROM accounts WHERE id % 1000 = 0 AND overtake(); SAVEPOINT s; COMMIT
    """)
    assert answer(db, "SELECT * FROM t") == answer(db, "SELECT * FROM words ('100')") == [(100,)] * 5
    assert answer(db, "SELECT DISTINCT balance FROM accounts") == [(105,)]


globals()[CASE]()
