"""`sqlite3_serialize` gives the whole database, fails or waits. The case is one of the functions below."""

import ctypes
import json
import os
import select
import signal
import sqlite3
import subprocess
from ctypes import CFUNCTYPE, byref, c_char_p, c_int, c_int64, c_void_p
from functools import partial

from volumes import CASE, READ_ONLY, WRITABLE, answer, connect, freeze_during

RAISE = "UPDATE accounts SET balance = balance + 1;"
SPILL = "PRAGMA cache_size = 8; BEGIN; UPDATE accounts SET balance = 7"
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


def single_calls(uri):
    """Opens it, and gives a function that returns the size of an image, or None. Python's own method calls twice."""
    sqlite, connection, size = ctypes.CDLL("libsqlite3.so.0"), c_void_p(), c_int64()
    sqlite.sqlite3_serialize.restype = c_void_p
    assert sqlite.sqlite3_open_v2(uri.encode(), byref(connection), 0x42, None) == 0
    return lambda: sqlite.sqlite3_serialize(connection, b"main", byref(size), 0) and size.value


def opened_early():
    writer.executescript("PRAGMA page_size = 16384; VACUUM")
    serialize = single_calls(f"{WRITABLE}&cluster=later.toml")
    os.symlink(os.environ["ONECOPY_CLUSTER"], "later.toml")
    assert [serialize(), serialize()] == [None, len(writer.serialize())]


def resized():
    for uri in ["file:stock.db", WRITABLE]:
        other = connect(uri)
        other.executescript("PRAGMA page_size = 8192; CREATE TABLE t (x)")
        serialize = single_calls(uri)
        other.executescript("PRAGMA page_size = 16384; VACUUM")
        assert 2 * serialize() == serialize() == len(other.serialize())


def late():
    db.set_trace_callback(lambda _: None)
    db.set_progress_handler(lambda: 0, 1000)
    db.executescript("BEGIN; SELECT * FROM transfers")
    writer.execute(RAISE)
    assert total(db) == 500_000 and db.in_transaction
    db.execute("ROLLBACK")
    rows = db.execute("SELECT id FROM accounts")
    writer.execute(RAISE)
    assert total(db) == 505_000 and len(rows.fetchall()) == 5000
    assert total(db) == 510_000


def uncommitted():
    for balance, setting in enumerate(["cache_size = 2000", "cache_size = 8", "mmap_size = 0"]):
        writer.executescript(f"PRAGMA {setting}; BEGIN; UPDATE accounts SET balance = 7")
        assert total(writer) == 35_000
        writer.execute("UPDATE accounts SET balance = ?", [balance])
        assert total(writer) == 5000 * balance
        writer.execute("COMMIT")
        assert total(db) == 5000 * balance


def counted():
    counts = ["PRAGMA page_count", 'PRAGMA "main".page_count', "SELECT * FROM pragma_page_count"]
    pages = len(db.serialize()) // 8192
    for connection, start in [(db, "BEGIN"), (db, ""), (writer, "BEGIN"), (writer, ""), (writer, SPILL)]:
        connection.executescript(start)
        rows = connection.execute("SELECT id FROM accounts")
        assert [answer(connection, sql) for sql in counts] == [[(pages,)]] * 3
        rows.close()
        connection.rollback()


def lost():
    """The reader falls a whole ring behind, and the writer loses its lock."""
    db.executescript("BEGIN; SELECT * FROM transfers")
    writer.executescript(SPILL)
    freeze_during(RAISE * 60)
    for connection, uri in [(db, READ_ONLY), (writer, WRITABLE)]:
        connection.set_trace_callback(lambda _: None)
        assert total(connection) is None
        assert total(connect(uri)) == 800_000


def waits(start, fault, mend, before=lambda: None):
    """Gives a child's total, if it has one within 15 s of `mend`. It meets `fault` once nothing can fail its call."""
    source, sink = os.pipe()
    if (child := os.fork()) == 0:
        os.dup2(sink, 2)
        connection, calls = connect(), []
        connection.executescript(start)
        before()
        connection.set_trace_callback(calls.append)
        # Python's first call only asks for the size.
        connection.set_progress_handler(lambda: len(calls) == 2 and calls.append(fault()), 1)
        os.write(sink, f"{total(connection)}\n".encode())
        os._exit(0)
    os.close(sink)
    with open(source, "rb", buffering=0) as said:
        first = said.readline()
        mend()
        last = select.select([said], [], [], 15)[0] and said.readline()
    os.kill(child, signal.SIGKILL)
    return first, last


def spilling():
    start = "BEGIN; UPDATE accounts SET balance = 7 WHERE id > 2500; PRAGMA cache_size = 8"
    assert waits(start, lambda: freeze_during(RAISE), overtake)[0] == b"267500\n"
    assert waits(SPILL, lambda: freeze_during(RAISE), overtake)[0] == b"35000\n"
    assert total(db) == 510_000


def lapped():
    """The ring comes round once nothing can fail the call."""
    assert waits("BEGIN; SELECT * FROM transfers", lambda: freeze_during(RAISE * 60), overtake)[0] == b"500000\n"


def deleted_in_a_transaction():
    """As with a damaged block, no read will ever succeed."""
    delete = [os.environ["ONECOPY_BINARY"], "volume", "delete", "db", "--yes"]
    assert waits(SPILL, lambda: subprocess.run(delete, check=True), lambda: None)[0] == b"35000\n"


def outage():
    status = json.loads(subprocess.check_output([os.environ["ONECOPY_BINARY"], "status", "--json"]))

    def tell_servers(number):
        for server in status["servers"]:
            os.kill(server["pid"], number)

    start = "BEGIN; SELECT * FROM transfers"
    stop, resume = (partial(tell_servers, it) for it in [signal.SIGSTOP, signal.SIGCONT])
    # By then the call has its copy, and needs no server.
    assert waits(start, stop, resume)[0] == b"500000\n"
    first, last = waits(start, lambda: None, resume, before=stop)
    assert b"and waits" in first and last == b"500000\n", (first, last)


globals()[CASE]()
db.close()
writer.close()
