"""Tells the extension that SQLite is 3.38, and commits under authorizers and beside a reader.

Usage: older.py LIBRARY [patched]. A patched SQLite does not have its mutex where the extension looks.
"""

import ctypes
import sqlite3
import sys

ROUTINES = 260
sqlite = ctypes.CDLL("libsqlite3.so.0")
version = ctypes.CFUNCTYPE(ctypes.c_int)(lambda: 3_038_000)
routines = (ctypes.c_void_p * ROUTINES)()


def address(function):
    return ctypes.cast(function, ctypes.c_void_p).value


@ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_void_p)
def copy_routines(_db, _error, real):
    ctypes.memmove(routines, real, ctypes.sizeof(routines))
    return 0


sqlite.sqlite3_auto_extension(copy_routines)
sqlite3.connect(":memory:").close()
sqlite.sqlite3_reset_auto_extension()
routines[list(routines).index(address(sqlite.sqlite3_libversion_number))] = address(version)
is_patched = "patched" in sys.argv
no_mutex = ctypes.CFUNCTYPE(ctypes.c_void_p, ctypes.c_void_p)(lambda _: 1)
if is_patched:
    routines[list(routines).index(address(sqlite.sqlite3_db_mutex))] = address(no_mutex)
ctypes.CDLL(sys.argv[1]).sqlite3_onecopysqlite_init(None, None, routines)

db = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=60)
if not is_patched:
    db.executescript("SELECT * FROM transfers; ATTACH ':memory:' AS other; CREATE TABLE other.t (x)")
for verdict in [sqlite3.SQLITE_OK, sqlite3.SQLITE_DENY, sqlite3.SQLITE_IGNORE]:
    db.set_authorizer(lambda action, *_: verdict if action == sqlite3.SQLITE_PRAGMA else sqlite3.SQLITE_OK)
    try:
        db.executescript("BEGIN; INSERT INTO transfers VALUES (1); INSERT INTO t VALUES (1); COMMIT")
        sys.exit(f"it committed under {verdict}")
    except sqlite3.OperationalError:
        db.rollback()
db.set_authorizer(None)
if is_patched:
    sys.exit()
db.execute("DETACH other")
assert db.execute("SELECT * FROM transfers").fetchall() == []

traced, insert = [], "INSERT INTO transfers VALUES (1)"
db.set_trace_callback(traced.append)
db.execute(insert)
assert traced == [insert], traced

reader = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=60)
reader.executescript("BEGIN; SELECT * FROM transfers")
db.execute("PRAGMA busy_timeout = 200")
try:
    db.execute("DELETE FROM transfers")
except sqlite3.OperationalError as error:
    print(error)
reader.close()
db.close()
