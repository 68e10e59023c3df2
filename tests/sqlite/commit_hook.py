"""Prints the argument that a program's first commit hook displaces. Usage: commit_hook.py LIBRARY."""

import ctypes
import sqlite3
import sys

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
sqlite, db = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
assert sqlite.sqlite3_open_v2(b"db", ctypes.byref(db), 2, b"onecopy") == 0
sqlite.sqlite3_commit_hook.restype = ctypes.c_void_p
print(sqlite.sqlite3_commit_hook(db, None, None))
sqlite.sqlite3_close(db)
