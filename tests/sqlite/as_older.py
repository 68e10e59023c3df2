"""Loads the extension, and tells it that SQLite is 3.38. See older.py for the arguments."""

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
