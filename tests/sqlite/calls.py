"""Puts a thread's calls to the VFS through `here.watcher`, which gets the call's name and a function that makes it."""

import threading
from ctypes import CDLL, CFUNCTYPE, POINTER, addressof, c_int, c_int64, c_void_p, cast

from volumes import connect

TRANSFER = (c_void_p, c_int, c_int64)
# Each method's place in its table, and its arguments after the first.
OF_FILES = {
    "read": (2, TRANSFER),
    "write": (3, TRANSFER),
    "truncate": (4, [c_int64]),
    "sync": (5, [c_int]),
    "size": (6, [c_void_p]),
    "lock": (7, [c_int]),
    "unlock": (8, [c_int]),
    "check_reserved": (9, [c_void_p]),
    "fetch": (17, [c_int64, c_int, c_void_p]),
}
OF_THE_VFS = {
    "open": (5, [c_void_p, c_void_p, c_int, c_void_p]),
    "delete": (6, [c_void_p, c_int]),
    "access": (7, [c_void_p, c_int, c_void_p]),
}
Open = CFUNCTYPE(c_int, c_void_p, c_void_p, POINTER(c_void_p), c_int, c_void_p)
here, callbacks = threading.local(), []


def watch(table, name, place, arguments):
    kind = CFUNCTYPE(c_int, c_void_p, *arguments)
    method = kind(table[place])

    def call(*given):
        watcher = getattr(here, "watcher", None)
        return watcher(name, lambda: method(*given)) if watcher else method(*given)

    callbacks.append(kind(call))
    table[place] = cast(callbacks[-1], c_void_p)


@Open
def open_file(vfs, name, file, flags, granted):
    code = real_open(vfs, name, file, flags, granted)
    if name and code == 0:
        if not methods[0]:
            methods[:] = cast(file[0], POINTER(c_void_p))[: len(methods)]
            for method, signature in OF_FILES.items():
                watch(methods, method, *signature)
        file[0] = addressof(methods)
    return code


sqlite = CDLL("libsqlite3.so.0")
sqlite.sqlite3_vfs_find.restype = POINTER(c_void_p)
vfs, methods = sqlite.sqlite3_vfs_find(b"onecopy"), (c_void_p * 19)()
real_open, vfs[5] = Open(vfs[5]), cast(open_file, c_void_p)
for method, signature in OF_THE_VFS.items():
    watch(vfs, method, *signature)
# The first file fills `methods`, before any thread can race for that.
connect().close()
