"""`sqlite3_serialize` gives the whole database or fails.

Usage: serialize.py LIBRARY READ_ONLY_CLUSTER_FILE CASE. The case is one of the functions below.
"""

import ctypes
import os
import sqlite3
import subprocess
import sys
from ctypes import CFUNCTYPE, byref, c_char_p, c_int, c_int64, c_void_p

library, cluster, case = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(library)
writer = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=60)
db = sqlite3.connect(f"file:db?vfs=onecopy&cluster={cluster}", uri=True, isolation_level=None, timeout=60)


def overtake():
    writer.execute("INSERT INTO transfers VALUES (NULL)")


def total(connection, name="main"):
    """The sum of the balances in an image, or None if the call fails."""
    try:
        image = connection.serialize(name=name)
    except sqlite3.OperationalError:
        return None
    copy = sqlite3.connect(":memory:")
    copy.deserialize(image)
    assert bytes(8192) not in image, "the image has zeroed pages"
    assert copy.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    return copy.execute("SELECT sum(balance) FROM accounts").fetchone()[0]


def during():
    """A writer comes at each step of the call's statement, so also after it has its lock."""
    db.execute("""ATTACH ? AS 'a"b'""", [f"file:db?cluster={cluster}"])
    db.execute("SELECT * FROM transfers").fetchall()
    db.set_progress_handler(overtake, 1)
    assert total(db) == total(db, 'a"b') == 500_000


def before():
    for has_handler in [False, True]:
        if has_handler:
            db.set_progress_handler(lambda: 0, 1000)
        db.executescript("BEGIN; SELECT count(*) FROM transfers")
        assert total(db) == 500_000
        overtake()
        assert total(db) is None
        db.execute("ROLLBACK")
        assert total(db) == 500_000


def cursor():
    db.set_progress_handler(lambda: 0, 1000)
    rows = db.execute("SELECT id FROM accounts")
    overtake()
    assert total(db) is None
    rows.close()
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

    uri, flags = f"file:db?vfs=onecopy&cluster={cluster}".encode(), 0x42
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


def traced():
    db.set_trace_callback(lambda _: None)
    db.executescript("BEGIN; SELECT count(*) FROM transfers")
    overtake()
    assert total(db) is None


def uncommitted():
    for balance, setting in enumerate(["cache_size = 2000", "cache_size = 8", "mmap_size = 0"]):
        writer.executescript(f"PRAGMA {setting}; BEGIN; UPDATE accounts SET balance = 7")
        assert total(writer) == 35_000
        writer.execute("UPDATE accounts SET balance = ?", [balance])
        assert total(writer) == 5000 * balance
        writer.execute("COMMIT")
        assert total(db) == 5000 * balance


def spilling():
    """The writer loses its lock once the call's statement has begun."""
    other = ["sqlite3", ":memory:", f".load {library}", ".open file:db?vfs=onecopy", ".timeout 60000"]
    freeze = f'kill -STOP {os.getpid()}; "$@"; kill -CONT {os.getpid()}'
    command, calls = ["sh", "-c", freeze, "sh", *other, "INSERT INTO transfers VALUES (1)"], []

    def freeze_in_the_second_call():
        # Python's first call only asks for the size.
        if calls.count("statement") == 2 and "freeze" not in calls:
            calls.append("freeze")
            subprocess.run(command, check=True)

    def authorize(*_):
        calls.append("statement")
        return sqlite3.SQLITE_OK

    writer.executescript("BEGIN; UPDATE accounts SET balance = 7 WHERE id > 2500; PRAGMA cache_size = 8")
    writer.set_authorizer(authorize)
    writer.set_progress_handler(freeze_in_the_second_call, 1)
    assert total(writer) in [None, 267_500]


def counted():
    """An overtaken reader can read no page, so these read none."""
    db.executescript("BEGIN; SELECT count(*) FROM transfers")
    overtake()
    for sql in ["PRAGMA page_count", "PRAGMA main.page_count", "SELECT * FROM pragma_page_count"]:
        assert db.execute(sql).fetchone()[0] > 500


{it.__name__: it for it in [during, before, cursor, changed_schema, traced, uncommitted, spilling, counted]}[case]()
db.close()
writer.close()
