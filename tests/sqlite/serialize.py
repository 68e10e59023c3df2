"""`sqlite3_serialize` gives the whole database or fails. The case is one of the functions below."""

import ctypes
import os
import sqlite3
import subprocess
from ctypes import CFUNCTYPE, byref, c_char_p, c_int, c_int64, c_void_p

from volumes import CASE, READ_ONLY, answer, connect

writer, db = connect(), connect(READ_ONLY)


def overtake():
    writer.execute("INSERT INTO transfers VALUES (NULL)")


def total(connection):
    """The sum of the balances in an image, or None if the call fails."""
    try:
        image = connection.serialize()
    except sqlite3.OperationalError:
        return None
    copy = sqlite3.connect(":memory:")
    copy.deserialize(image)
    assert bytes(8192) not in image, "the image has zeroed pages"
    assert copy.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    return copy.execute("SELECT sum(balance) FROM accounts").fetchone()[0]


def during():
    """A writer comes at each step of the call's statement, so also after it has its lock."""
    db.execute("SELECT * FROM transfers").fetchall()
    db.set_progress_handler(overtake, 1)
    assert total(db) == 500_000


def changed_schema():
    """A writer comes once SQLite has restarted the call's statement. Python's own method would call twice."""
    sqlite, reader, size, pragmas = ctypes.CDLL("libsqlite3.so.0"), c_void_p(), c_int64(), []
    sqlite.sqlite3_next_stmt.restype = sqlite.sqlite3_serialize.restype = c_void_p
    sqlite.sqlite3_sql.restype = c_char_p

    @CFUNCTYPE(c_int, c_void_p, c_int)
    def authorize(_, action):
        if action == sqlite3.SQLITE_PRAGMA:
            pragmas.append("prepared")
        return sqlite3.SQLITE_OK

    @CFUNCTYPE(c_int)
    def progress():
        latest = c_void_p(sqlite.sqlite3_next_stmt(reader, None))
        if len(pragmas) == 2 and sqlite.sqlite3_sql(latest) == b'PRAGMA "main".page_count':
            overtake()
            pragmas.append("overtaken")
        return 0

    uri, flags = READ_ONLY.encode(), 0x42
    assert sqlite.sqlite3_open_v2(uri, byref(reader), flags, None) == 0
    start = b"PRAGMA busy_timeout = 60000; SELECT * FROM transfers; BEGIN"
    assert sqlite.sqlite3_exec(reader, start, None, None, None) == 0
    writer.execute(f"CREATE TABLE wide ({', '.join(f'column_{it} TEXT' for it in range(1000))})")
    sqlite.sqlite3_set_authorizer(reader, authorize, None)
    sqlite.sqlite3_progress_handler(reader, 1, progress, None)
    image = sqlite.sqlite3_serialize(reader, b"main", byref(size), 0)
    assert image and pragmas == ["prepared", "prepared", "overtaken"], pragmas
    assert bytes(8192) not in ctypes.string_at(image, size.value), "the image has zeroed pages"
    sqlite.sqlite3_close(reader)


def deleted():
    """No read of the volume succeeds once the call has its lock."""
    calls = []

    def delete_in_the_second_call():
        # Python's first call only asks for the size.
        if len(calls) == 2 and db.getlimit(sqlite3.SQLITE_LIMIT_ATTACHED) == 0:
            calls.append("deleted")
            subprocess.run([os.environ["ONECOPY_BINARY"], "volume", "delete", "db", "--yes"], check=True)

    db.execute("SELECT * FROM transfers").fetchall()
    db.set_trace_callback(calls.append)
    db.set_progress_handler(delete_in_the_second_call, 1)
    assert total(db) == 500_000 and "deleted" in calls, calls


def late():
    spill = "PRAGMA cache_size = 8; UPDATE accounts SET balance = 7"
    for connection, start in [(db, "SELECT * FROM transfers"), (writer, "SELECT * FROM transfers"), (writer, spill)]:
        connection.set_trace_callback(lambda _: None)
        connection.set_progress_handler(lambda: 0, 1000)
        connection.executescript(f"BEGIN; {start}")
        assert total(connection) is None and connection.in_transaction
        assert "pragma_page_count" in answer(connection, "PRAGMA page_count")
        assert answer(connection, "SELECT page_count > 500 FROM pragma_page_count") == [(1,)]
        connection.execute("ROLLBACK")
        rows = connection.execute("SELECT id FROM pragma_page_count CROSS JOIN accounts")
        assert total(connection) is None
        assert len(rows.fetchall()) == 5000
        assert total(connection) == 500_000
        assert answer(connection, "PRAGMA page_count")[0][0] > 500


globals()[CASE]()
db.close()
writer.close()
