"""Tells the extension that SQLite is 3.38, and commits under authorizers and beside a reader.

Usage: older.py LIBRARY [patched]. A patched SQLite does not have its mutex where the extension looks.
"""

import sqlite3
import sys

from as_older import is_patched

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
