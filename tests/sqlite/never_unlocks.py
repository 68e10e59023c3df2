"""Commits in EXCLUSIVE locking mode. Usage: never_unlocks.py LIBRARY built|unseen."""

import ctypes
import sqlite3
import sys
import time
from ctypes import CFUNCTYPE, POINTER, byref, c_int, c_void_p

READ_WRITE_URI, FILE_POINTER, X_FILE_CONTROL, NOT_FOUND = 0x42, 7, 10, 12

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
sqlite, db = ctypes.CDLL("libsqlite3.so.0"), c_void_p()
sqlite.sqlite3_open_v2(b"file:db?vfs=onecopy", byref(db), READ_WRITE_URI, None)


def run(sql):
    return sqlite.sqlite3_exec(db, sql, None, None, None) == 0


if sys.argv[2] == "unseen":
    # As a VFS on top does, if it passes no pragma on.
    file = POINTER(POINTER(c_void_p))()
    sqlite.sqlite3_file_control(db, b"main", FILE_POINTER, byref(file))
    methods, deaf = (c_void_p * 19)(*file[0][:19]), CFUNCTYPE(c_int)(lambda: NOT_FOUND)
    file[0], usual = methods, methods[X_FILE_CONTROL]
    methods[X_FILE_CONTROL] = ctypes.cast(deaf, c_void_p)
    assert run(b"PRAGMA locking_mode = EXCLUSIVE")
    methods[X_FILE_CONTROL] = usual

run(b"PRAGMA busy_timeout = 60000")
for _ in range(3):
    if run(b"INSERT INTO transfers VALUES (NULL)"):
        print("committed")
    # A writer that has been alone for this long lowers its lock as it commits.
    time.sleep(1)
sqlite.sqlite3_close(db)
