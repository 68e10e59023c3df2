"""Prints what a child reads of its parent's transaction. Usage: inherited_row.py LIBRARY CASE.

It reads under a `progress` handler of its own, under `both` that and a trace, or in a fork `handler` from before the
extension was loaded, where it can also use the parent's `blob` handle.
"""

import ctypes
import os
import sqlite3
import sys

library, case = sys.argv[1:]


def read():
    try:
        print(blob.read().decode() if case == "blob" else db.execute("SELECT body FROM notes").fetchone()[0], flush=True)
    except sqlite3.Error:
        pass


handler = ctypes.CFUNCTYPE(None)(read)
if case in ["handler", "blob"]:
    ctypes.CDLL(None)["__register_atfork"](None, None, handler, None)
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(library)
db = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None)
# Reading a page in place would be a call to the volume.
db.executescript("PRAGMA mmap_size = 0; CREATE TABLE notes (body); BEGIN; INSERT INTO notes VALUES ('uncommitted')")
blob = db.blobopen("notes", "body", 1, readonly=True) if case == "blob" else None
if os.fork() == 0:
    if case == "both":
        db.set_trace_callback(len)
    if case in ["progress", "both"]:
        db.set_progress_handler(lambda: 0, 1000)
        read()
    os._exit(0)
assert os.wait()[1] == 0
db.commit()
assert db.execute("SELECT body FROM notes").fetchall() == [("uncommitted",)]
db.close()
