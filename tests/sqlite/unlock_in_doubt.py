"""Begins a write right after an unlock whose answer was lost. Usage: unlock_in_doubt.py LIBRARY VOLUME."""

import contextlib
import sqlite3
import sys

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])

db = sqlite3.connect(f"file:{sys.argv[2]}?vfs=onecopy&pool=1MiB", uri=True, isolation_level=None)
db.execute("CREATE TABLE notes AS SELECT value FROM json_each('[1, 2, 3]')")
# So the unlock keeps a shared lock.
cursor = db.execute("SELECT * FROM notes")
db.execute("BEGIN IMMEDIATE")
input("?")
db.execute("ROLLBACK")
while not db.in_transaction:
    # It may time out too.
    with contextlib.suppress(sqlite3.OperationalError):
        db.execute("BEGIN IMMEDIATE")
db.execute("INSERT INTO notes VALUES (4)")
db.execute("COMMIT")
print("committed")
