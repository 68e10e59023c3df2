"""Stops at the moment of a commit. Usage: commits.py LIBRARY MOMENT. It prints how COMMIT ended."""

import ctypes
import os
import signal
import sqlite3
import sys
import time

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])

X_DELETE = 6
Delete = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p, ctypes.c_int)
sqlite = ctypes.CDLL("libsqlite3.so.0")
sqlite.sqlite3_vfs_find.restype = ctypes.POINTER(ctypes.c_void_p)
vfs = sqlite.sqlite3_vfs_find(b"onecopy")
delete = Delete(vfs[X_DELETE])


def stop_if(moment):
    if sys.argv[2] == moment:
        os.kill(os.getpid(), signal.SIGSTOP)


@Delete
def delete_journal(*arguments):
    vfs[X_DELETE] = ctypes.cast(delete, ctypes.c_void_p)
    stop_if("before")
    if sys.argv[2] == "asks":
        input("?")
    code = delete(*arguments)
    stop_if("after")
    # The lock's own thread gets to see what others have done meanwhile.
    stop_if("long after")
    time.sleep(sys.argv[2] == "long after")
    return code


db = sqlite3.connect("file:db?vfs=onecopy", uri=True, isolation_level=None, timeout=60)
db.execute("BEGIN")
db.execute("DELETE FROM accounts")
# Python takes one step of this pragma, which frees one page.
for _ in range(500):
    db.execute("PRAGMA incremental_vacuum")
# A writer that has been alone for this long commits in fewer steps.
time.sleep("ALONE" in os.environ)
vfs[X_DELETE] = ctypes.cast(delete_journal, ctypes.c_void_p)
try:
    db.execute("COMMIT")
    print("committed", flush=True)
except sqlite3.Error as error:
    print(error, flush=True)
os._exit(0)
