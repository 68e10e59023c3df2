"""Does the same on a volume and on a local file, and compares the answers. The case is one of the functions below."""

import os
import sqlite3
from collections.abc import Callable

from volumes import CASE, READ_ONLY, WRITABLE, answer, connect, freeze_during

FILE = "file:stock.db"
SETTINGS = ["PRAGMA mmap_size = 0", "PRAGMA mmap_size = 65536"]
FILL = """PRAGMA user_version = 1; DROP TABLE IF EXISTS later;
          DROP TABLE IF EXISTS notes; CREATE TABLE notes AS SELECT 'old' AS body"""
CHANGE = "PRAGMA user_version = 2; UPDATE notes SET body = 'new'; CREATE TABLE later (a)"
QUERIES = ["PRAGMA user_version", "SELECT * FROM notes", "SELECT * FROM later"]


def look(db: sqlite3.Connection) -> list:
    copy = sqlite3.connect(":memory:")
    db.backup(copy)
    with db.blobopen("notes", "body", 1, readonly=True) as blob:
        return [blob.read(), *(answer(it, sql) for it in (db, copy) for sql in QUERIES)]


def beside_a_cursor(uri: str, setting: str, write: Callable[[str], object]) -> list:
    """A cursor on a temporary table keeps the transaction from one statement to the next."""
    write(FILL)
    db = connect(uri)
    db.executescript(f"{setting}; CREATE TEMP TABLE jobs AS VALUES (1), (2), (3)")
    jobs = db.execute("SELECT * FROM jobs")
    seen = [answer(db, QUERIES[0])]
    write(CHANGE)
    seen += [look(db), answer(db, "BEGIN"), look(db), answer(db, "COMMIT"), jobs.fetchall(), look(db)]
    db.close()
    return seen


def cursor() -> None:
    file = connect(FILE)
    file.executescript("PRAGMA journal_mode = WAL")
    for setting in SETTINGS:
        stock = beside_a_cursor(FILE, setting, file.executescript)
        assert [stock[it][0] for it in (1, 3, 6)] == [b"old", b"old", b"new"], stock
        assert beside_a_cursor(READ_ONLY, setting, connect().executescript) == stock
        assert beside_a_cursor(WRITABLE, setting, freeze_during) == stock


def in_child(work: Callable[[], object]) -> str:
    source, sink = os.pipe()
    if os.fork() == 0:
        try:
            os.write(sink, str(work()).encode())
        finally:
            os._exit(0)
    os.close(sink)
    os.wait()
    return os.read(source, 1000).decode()


def across_a_fork(uri: str) -> tuple[list[str], list[str]]:
    """What a child gets from the pages that it has inherited, and from calls that need the file."""
    db = connect(uri)
    db.executescript(f"{SETTINGS[0]}; {FILL}; CREATE TABLE unread AS SELECT 7; PRAGMA shrink_memory")
    db.executescript("BEGIN; UPDATE notes SET body = 'new'")
    with db.blobopen("notes", "body", 1, readonly=True) as blob:
        inherited = [in_child(blob.read), in_child(lambda: answer(db, "SELECT * FROM notes"))]
    # On a file, the child's commit would be the parent's.
    calls = ["SELECT * FROM unread", "PRAGMA schema_version", "COMMIT"] if uri != FILE else []
    called = [in_child(lambda sql=sql: answer(db, sql)) for sql in calls]
    db.execute("ROLLBACK")
    assert answer(db, "SELECT * FROM notes") == [("old",)]
    assert answer(db, "PRAGMA integrity_check") == [("ok",)]
    return inherited, called


def fork() -> None:
    inherited, (query, pragma, commit) = across_a_fork(WRITABLE)
    assert inherited == across_a_fork(FILE)[0] == ["b'new'", "[('new',)]"], inherited
    assert query == commit == "disk I/O error" and "forked this one" in pragma, (query, pragma, commit)


globals()[CASE]()
