"""Prints what a child reads through its parent's blob handle. Usage: inherited_blob.py LIBRARY."""

import os
import sqlite3
import sys

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])

db = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None)
db.executescript("CREATE TABLE notes (body); INSERT INTO notes VALUES ('old and red'); STATEMENTS")
blob = db.blobopen("notes", "body", 1)
blob.write(b"uncommitted")
blob.seek(0)
if os.fork() == 0:
    try:
        print(blob.read().decode(), flush=True)
    except sqlite3.Error:
        pass
    os._exit(0)
assert os.wait()[1] == 0
assert blob.read() == b"uncommitted"
blob.close()
db.commit()
assert db.execute("SELECT body FROM notes").fetchone() == ("uncommitted",)
assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
