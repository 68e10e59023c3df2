"""A copy of the system's SQLite has no unwind tables. A reader is paused inside a transaction, while another process
rewrites the database until the reader's snapshot is overwritten. The reader then calls `sqlite3_serialize`.

Must hold: the call returns, if only with an error.
With `control` the copy keeps its tables."""

import ctypes
import struct
import threading

from sqlite_rig import *

PT_GNU_EH_FRAME, OPEN_FOR_WRITING_BY_URI = 0x6474E550, 0x42


def copy_of_sqlite():
    with open("/proc/self/maps") as maps:
        path = next(line.split()[-1] for line in maps if "libsqlite3.so" in line)
    with open(path, "rb") as original:
        image = bytearray(original.read())
    first, size, count = struct.unpack_from("<Q14xHH", image, 32)
    for header in range(first, first + size * count, size):
        if struct.unpack_from("<I", image, header) == (PT_GNU_EH_FRAME,) and not CONTROL:
            struct.pack_into("<I", image, header, 0)
    copy = os.memfd_create("sqlite")
    os.write(copy, image)
    return ctypes.CDLL(f"/proc/self/fd/{copy}", os.RTLD_DEEPBIND)


def open_database(uri):
    db = ctypes.c_void_p()
    assert sqlite.sqlite3_open_v2(uri, ctypes.byref(db), OPEN_FOR_WRITING_BY_URI, None) == 0
    return db


@ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_void_p] * 4)
def pause_once_it_cannot_fail(*_):
    freeze_during("app", "UPDATE notes SET body = randomblob(8000);" * 8)
    woken.set()
    return 0


cluster()
create("app", "CREATE TABLE notes AS SELECT randomblob(8000) body FROM generate_series(1, 200)", size="32MiB")
sqlite, woken = copy_of_sqlite(), threading.Event()
first = open_database(b":memory:")
sqlite.sqlite3_enable_load_extension(first, 1)
assert sqlite.sqlite3_load_extension(first, LIB.encode(), None, None) == 0
db = open_database(b"file:app?vfs=onecopy")
assert sqlite.sqlite3_exec(db, b"BEGIN; SELECT count(*) FROM sqlite_master", None, None, None) == 0
TRACE_ROW = 4
sqlite.sqlite3_trace_v2(db, TRACE_ROW, pause_once_it_cannot_fail, None)
call = threading.Thread(target=sqlite.sqlite3_serialize, args=(db, b"main", None, 0), daemon=True)
call.start()
assert woken.wait(60)
call.join(5)
print("the call has returned:", not call.is_alive())
sys.exit(call.is_alive())
