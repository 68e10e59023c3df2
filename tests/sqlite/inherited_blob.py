"""Prints what a child reads through its parent's blob handle.

Usage: inherited_blob.py LIBRARY HANDLE STATEMENTS [MUTEX...]. HANDLE is `read` or `write`. Another thread holds
SQLite's static mutexes of those numbers at the fork. STATEMENTS may attach `file:local.db`, also through the VFS `shim`,
or `own`, which the extension does not see beneath.
"""

import ctypes
import os
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

library, handle, statements, *mutexes = sys.argv[1:]
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
sqlite = ctypes.CDLL("libsqlite3.so.0")
sqlite.sqlite3_mutex_alloc.restype = ctypes.c_void_p
mutexes = [ctypes.c_void_p(sqlite.sqlite3_mutex_alloc(int(it))) for it in mutexes]


def local_files():
    """Another process reads them, as closing one here would drop its locks."""
    return subprocess.run("cksum local.db*", shell=True, capture_output=True, check=False).stdout


def add_shim(name):
    """A VFS whose files are `unix` ones under other methods."""
    words = ctypes.POINTER(ctypes.c_void_p)
    Open = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, words, ctypes.c_int, ctypes.c_void_p)
    VFS_WORDS, NAME, OPEN, METHOD_WORDS = 21, 3, 5, 19
    sqlite.sqlite3_vfs_find.restype = words
    unix = sqlite.sqlite3_vfs_find(b"unix")
    open_unix = Open(unix[OPEN])

    @Open
    def open_file(_, name, file, flags, granted):
        result = open_unix(unix, name, file, flags, granted)
        if result == 0:
            kept.append((ctypes.c_void_p * METHOD_WORDS)(*ctypes.cast(file[0], words)[:METHOD_WORDS]))
            file[0] = ctypes.addressof(kept[-1])
        return result

    shim, name = (ctypes.c_void_p * VFS_WORDS)(*unix[:VFS_WORDS]), ctypes.create_string_buffer(name)
    shim[NAME], shim[OPEN] = ctypes.addressof(name), ctypes.cast(open_file, ctypes.c_void_p)
    kept.extend([shim, name, open_file])
    sqlite.sqlite3_vfs_register(shim, 0)


kept = []
add_shim(b"own")
loader.load_extension(library)
add_shim(b"shim")
db = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None)
db.executescript(f"DROP TABLE IF EXISTS notes; CREATE TABLE notes AS SELECT 'old and red' AS body; {statements}")
if handle == "read":
    if not db.in_transaction:
        db.execute("BEGIN")
    db.execute("UPDATE notes SET body = 'uncommitted' WHERE rowid = 1")
    blob = db.blobopen("notes", "body", 1, readonly=True)
else:
    blob = db.blobopen("notes", "body", 1)
    blob.write(b"uncommitted")
    blob.seek(0)
before = local_files()

with ThreadPoolExecutor(1) as other:
    list(other.map(sqlite.sqlite3_mutex_enter, mutexes))
    if os.fork() == 0:
        # Reporting a refusal needs them, and would wait for ever.
        list(map(sqlite.sqlite3_mutex_leave, mutexes))
        try:
            print(blob.read().decode(), flush=True)
        except sqlite3.Error:
            pass
        os._exit(0)
    list(other.map(sqlite.sqlite3_mutex_leave, mutexes))
assert os.wait()[1] == 0
assert local_files() == before
assert blob.read() == b"uncommitted"
blob.close()
if "scratch" in statements:
    assert db.execute("SELECT sum(length(body)) FROM scratch").fetchone() == (5000000,)
assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
# The parent's transaction ends as it would have with no child: one that wrote a local file too is refused whole.
try:
    db.commit()
    assert not before, "it committed to two databases"
except sqlite3.OperationalError:
    assert before
    db.rollback()
assert db.execute("SELECT body FROM notes").fetchone() == ("old and red" if before else "uncommitted",)
if before and "journal_mode = OFF" not in statements:
    assert db.execute("SELECT count(*) FROM scratch").fetchone() == (0,)
    db.execute("INSERT INTO scratch VALUES (randomblob(5000000))")
    assert db.execute("SELECT sum(length(body)) FROM scratch").fetchone() == (5000000,)
# A file with no journal cannot be rolled back.
schema = "main." if "journal_mode = OFF" in statements else ""
assert db.execute(f"PRAGMA {schema}integrity_check").fetchall() == [("ok",)]
db.close()
