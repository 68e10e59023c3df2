"""Prints the argument that a program's first commit hook displaces. Usage: commit_hook.py LIBRARY [ARGUMENT].

With ARGUMENT, an extension that was registered earlier sets a hook on each connection.
"""

import ctypes
import sqlite3
import sys

sqlite, db = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p()
Callback = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)
allow = Callback(lambda _: 0)


@Callback
def set_hook(opened):
    sqlite.sqlite3_commit_hook(ctypes.c_void_p(opened), allow, ctypes.c_void_p(int(sys.argv[2])))
    return 0


if sys.argv[2:]:
    sqlite.sqlite3_auto_extension(set_hook)
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
assert sqlite.sqlite3_open_v2(b"db", ctypes.byref(db), 2, b"onecopy") == 0
sqlite.sqlite3_commit_hook.restype = ctypes.c_void_p
print(sqlite.sqlite3_commit_hook(db, None, None))
sqlite.sqlite3_close(db)
