"""Uses local files as some programs do, with no volume open and then with one. Usage: hosts.py LIBRARY CASE."""

import ctypes
import os
import shutil
import signal
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from ctypes import CFUNCTYPE, POINTER, byref, c_char_p, c_int, c_void_p

library, case = sys.argv[1:]
READ_WRITE_CREATE_URI = 0x46
WAL = 0x80000
Open = CFUNCTYPE(c_int, c_void_p, c_void_p, POINTER(c_void_p), c_int, c_void_p)
Now = CFUNCTYPE(c_int, c_void_p, c_void_p)
kept = []


class Vfs(ctypes.Structure):
    _fields_ = [
        ("numbers", c_int * 3),
        ("next", c_void_p),
        ("name", c_char_p),
        ("data", c_void_p),
        ("open", Open),
        ("methods", c_void_p * 11),
        ("now", Now),
        ("system_calls", c_void_p * 3),
    ]


def connect(sqlite, uri):
    db = c_void_p()
    assert sqlite.sqlite3_open_v2(uri.encode(), byref(db), READ_WRITE_CREATE_URI, None) == 0
    return db


def run(sqlite, db, sql):
    assert sqlite.sqlite3_exec(db, sql.encode(), None, None, None) == 0, sql


def load(sqlite):
    loader = connect(sqlite, ":memory:")
    sqlite.sqlite3_enable_load_extension(loader, 1)
    assert sqlite.sqlite3_load_extension(loader, library.encode(), None, None) == 0


def use_file(sqlite, vfs="unix", main=None):
    """Writes a new file in WAL mode, by itself or attached to `main`."""
    path = f"{os.urandom(8).hex()}.db"
    uri = f"file:{path}?vfs={vfs}"
    db, schema = (main, "local") if main else (connect(sqlite, uri), "main")
    if main:
        run(sqlite, db, f"ATTACH '{uri}' AS local")
    run(sqlite, db, f"PRAGMA {schema}.journal_mode = WAL; CREATE TABLE {schema}.t AS SELECT 7")
    run(sqlite, db, "DETACH local") if main else sqlite.sqlite3_close(db)
    check = sqlite3.connect(path)
    assert check.execute("SELECT * FROM t").fetchall() == [(7,)]
    check.close()


def open_volume(sqlite):
    db = connect(sqlite, "file:db?vfs=onecopy")
    run(sqlite, db, "PRAGMA busy_timeout = 60000; INSERT INTO transfers VALUES (NULL)")
    return db


def use_shim(open_file):
    """`open_file` is given a function that opens a name with `unix`, the name, the file and its flags."""
    load(system)
    system.sqlite3_vfs_find.restype = POINTER(Vfs)
    unix = system.sqlite3_vfs_find(b"unix")
    shim = Vfs.from_buffer_copy(unix.contents)

    def entry(_, name, file, flags, granted):
        return open_file(lambda it: unix.contents.open(unix, it, file, flags, granted), name, file, flags)

    shim.name, shim.open = b"shim", Open(entry)
    system.sqlite3_vfs_register(byref(shim), 0)
    kept.append(shim)
    use_file(system, "shim")
    volume = open_volume(system)
    for main in (None, volume, None):
        use_file(system, "shim", main)


def use_default_shim():
    """The default VFS finds its state through the pointer that it is called with."""
    system.sqlite3_vfs_find.restype = POINTER(Vfs)
    unix = system.sqlite3_vfs_find(b"unix")
    shim, callers = Vfs.from_buffer_copy(unix.contents), set()

    def now(vfs, time):
        callers.add(vfs)
        return unix.contents.now(unix, time)

    shim.name, shim.now = b"shim", Now(now)
    system.sqlite3_vfs_register(byref(shim), 1)
    kept.append(shim)
    load(system)
    run(system, open_volume(system), "SELECT date('now')")
    assert callers <= {ctypes.addressof(shim)}, "the shim was called with another VFS"


def use_nothing():
    """The extension changes no other VFS, and takes no hook but the profiler."""
    system.sqlite3_vfs_find.restype = POINTER(Vfs)
    unix = system.sqlite3_vfs_find(b"unix").contents
    methods = bytes(unix)[Vfs.name.offset :]
    load(system)
    volume = open_volume(system)
    assert bytes(unix)[Vfs.name.offset :] == methods
    with open("/proc/self/maps") as maps:
        spans = [line.split()[0].split("-") for line in maps if "libonecopy_sqlite" in line and " r-x" in line]
    system.sqlite3_profile(volume, None, None)
    # SQLite does not tell which function a hook has, but each is a word of the connection.
    words = (ctypes.c_size_t * (system.sqlite3_msize(volume) // 8)).from_address(volume.value)
    assert spans and len(words) > 50
    assert not any(int(start, 16) <= word < int(end, 16) for word in words for start, end in spans)


def copy_name(open_with_unix, name, _, flags):
    if not flags & WAL:
        return open_with_unix(name)
    kept.append(ctypes.create_string_buffer(bytes(64) + ctypes.string_at(name) + bytes(4)))
    return open_with_unix(ctypes.addressof(kept[-1]) + 64)


def copy_methods(open_with_unix, name, file, _):
    result, size = open_with_unix(name), 19 * ctypes.sizeof(c_void_p)
    if result == 0:
        kept.append(ctypes.create_string_buffer(ctypes.string_at(file[0], size) + bytes(size)))
        file[0] = ctypes.addressof(kept[-1])
    return result


def use_three_sqlites():
    with open("/proc/self/maps") as maps:
        path = next(line.split()[-1] for line in maps if "libsqlite3.so" in line)
    copies = [system, *(ctypes.CDLL(shutil.copy(path, f"./{name}.so")) for name in "ab")]
    for sqlite in copies * 2:
        load(sqlite)
    for sqlite in copies:
        use_file(sqlite)
    for sqlite, volume in [(it, open_volume(it)) for it in copies]:
        use_file(sqlite)
        use_file(sqlite, main=volume)
        run(sqlite, volume, "INSERT INTO transfers VALUES (NULL)")
    assert sqlite3.connect("file:db?vfs=onecopy", uri=True).execute("SELECT count(*) FROM transfers").fetchone() == (6,)


def use_fork_handlers():
    def handle():
        signal.alarm(60)
        use_file(system)
        handled.append(signal.alarm(0))

    def fork():
        handled.clear()
        if os.fork() == 0:
            os._exit(len(handled))
        assert os.waitstatus_to_exitcode(os.wait()[1]) == 2

    handled, handler = [], CFUNCTYPE(None)(handle)
    assert ctypes.CDLL(None)["__register_atfork"](handler, None, handler, None) == 0
    load(system)
    fork()
    open_volume(system)
    fork()


def use_volumes_in_fork_handlers():
    """Each handler closes the connection that it finds, and opens one with a new pool, which has to dial."""

    def reopen():
        assert system.sqlite3_close(volumes.pop()) == 0
        volumes.append(open_volume(system))
        use_file(system, main=volumes[0])

    def handle():
        signal.alarm(60)
        reopen()
        with ThreadPoolExecutor(1) as other:
            other.submit(reopen).result()
        run(system, volumes[0], "BEGIN; SELECT * FROM transfers")
        handled.append(signal.alarm(0))

    def before():
        handle()
        run(system, volumes[0], "COMMIT")

    def in_parent():
        os.close(to_parent)
        assert os.read(from_child, 1) == b"!"
        handle()

    handled, (from_child, to_parent) = [], os.pipe()
    handlers = [CFUNCTYPE(None)(it) for it in (before, in_parent, handle)]
    assert ctypes.CDLL(None)["__register_atfork"](*handlers, None) == 0
    load(system)
    volumes = [open_volume(system)]
    is_child = system.fork() == 0
    run(system, volumes[0], "INSERT INTO transfers VALUES (NULL); COMMIT")
    assert len(handled) == 2 and system.sqlite3_close(volumes[0]) == 0
    if is_child:
        os.write(to_parent, b"!")
        os._exit(0)
    assert os.wait()[1] == 0
    assert sqlite3.connect("file:db?vfs=onecopy", uri=True).execute("SELECT count(*) FROM transfers").fetchone() == (9,)


system = ctypes.CDLL("libsqlite3.so.0")
{
    "name": lambda: use_shim(copy_name),
    "methods": lambda: use_shim(copy_methods),
    "plain": use_nothing,
    "default": use_default_shim,
    "sqlites": use_three_sqlites,
    "fork": use_fork_handlers,
    "volumes": use_volumes_in_fork_handlers,
}[case]()
